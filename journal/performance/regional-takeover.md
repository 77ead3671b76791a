# A regional successor, and a large region's last sites

## Problem

A leader shares its bandwidth evenly, so at its 30th acceptance nearly every payload is almost complete. Its successor then sent about 450 MB to the third replica,
which held nothing, and added every accepted payload again. With 500 sites, 8 s of a round of 26 s were its tail.

## Method

One AMD EPYC virtual machine, shared with other work at load averages of 50 to 100, with data on disk. Each replica has one core and a network namespace, whose links `tc` limits. Three cores run everything else.
A fixed `training_duration` makes all sites start together. Times are seconds from the first upload. **Each figure is one run.**

A leader stores 100 to 150 MB/s on that core, at 43 to 48 ms for a contribution. The profile is flat: gRPC and TLS 9 ms, fingerprint 5, push 3 to 6, SHA-256 4, sum 4, writes 2 to 3, and collections 2.

## Changes

| Change | Case | Before | After | Cost |
| --- | --- | --- | --- | --- |
| The target relays unaccepted uploads to the third replica (`PayloadRelay`) | 133 sites, 1.6 Gbit/s: from a kill to the offered sum | 4.5 | 2.6 | Regional CPU of 3 rounds: 38.4 to 40.5 s. A third transfer of most bytes |
| The target keeps a running sum | The same, 1 Gbit/s between replicas, killed at the seal | 1.43 | 0.79 | Of 2 rounds: 27.9 to 29.5 s |
| The last 400 sites upload together (`AdmissionPolicy`) | 500 sites, 0.5 Gbit/s between replicas: the last receipt | 23.9 | 19.3 | Peak memory: 449 to 485 MiB |
| | The same with a kill at 100 acceptances | 31.0 | 22.8 | |
| At most 16 acceptances wait for one commit | Not measured by itself | | | A few more log entries |
| Heartbeats every 1.5 s while a third of the awaited sites upload | Not measured | | | Up to 270 heartbeats a second |

The runs of 500 sites are not a clean pair. The first had a profiler, and lost 6 s of its second round to one site's backoff. The second had the running sum, and a prototype of the rule in the upload slots.
In both, the seal came up to 6 s after the last receipt: a dropout had announced a heartbeat interval of up to 8 s. That led to the last row.

On three hosts of 4 cores, with the relay and [direct copies](direct-copies.md), 133 sites with a kill took 8.1 and 8.4 s. Before, on other hosts, they took 8.7 and 8.8 s.

**The relay is not fsynced, and has 4 calls in flight, where a leader has 12.** So it costs no disk write in a short round, and yields to counted copies. It starts at 256 MiB of open uploads, and ends at a payload's acceptance.
A relayed prefix keeps its parity, since its replica can become the successor.

**Not all sites at once.** They would all finish together, so a failover would repeat the verification of the whole region, and all fsyncs would come last. This is reasoned, not measured.

## Not built

| Option | Why not |
| --- | --- |
| Hashing and fingerprinting unaccepted prefixes on the follower | About 9 ms for each contribution in every round, to save that once in a failover |
| One fingerprint for a batch of payloads | Two wrong payloads could cancel each other |
| A returning replica prefers a follower as its source | It took 55 MB/s from the leader late in one round, with no visible delay |

## What remains

After a kill, the successor is busy for about 2 s of one core: 133 sites subscribe and reserve again, and it hashes and fingerprints their prefixes with cold code.
On a host of 4 cores, young collections stopped the leader for 1.4 to 1.9 s of 17 s; the benchmark's own scan of the chunks allocates 29% of those bytes.
In its first round, 20% of that leader's CPU time went into writing new files.
