# Running the benchmark on several hosts

**Problem.** The runner started its children itself, proxied every site's link, and read the national disks directly. None of
that works across machines, and the runner's machine would have carried all site traffic.

**Options, compared on paper.**

- A local and a remote implementation behind one interface. Rejected: the remote one would run only in rare, costly tests.
  The runner now always talks to a host over HTTP; on one machine that host is inside its own process.
- A stream of commands (kill, restart, cut). Rejected: after a partition or a restart nobody knows which took effect. The
  runner sends the whole desired state with a version number, and every poll reports the version that the host has.
- History that blocks a site until the runner has it. That is complete, but adds a round trip to each release and stops the
  sites in a partition from the runner. We copy the files' tails instead and tell the checker which rounds may lack entries.

**What the change uncovered.**

- The checker ordered a site's processes by wall time, which a moved clock reverses. Process ids now carry a start number.
- A partition between two hosts is invisible to the runner, and would have looked like a lost receipt. Hosts probe their peers.
- Every event of a round with a fault blocked until the runner answered. With real delay that would have slowed each
  acceptance in every region, so only events on which a fault can depend still block.
- A reader scanned the national disks before it reported its read, so `round_s` would have included the scan.
- With 7 key holders on 3 hosts, one power loss took 3 of them and the round was refused (`TOO_FEW_KEY_HOLDERS`).
