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
| The target keeps a running sum | 133 sites, 1 Gbit/s between replicas: from a kill at the seal to the offered sum | 1.43 | 0.79 | Regional CPU of 2 rounds: 27.9 to 29.5 s |
| The last 400 sites upload together (`AdmissionPolicy`) | 500 sites, 0.5 Gbit/s between replicas: the last receipt | 23.9 | 19.3 | Peak memory: 449 to 485 MiB |
| | The same with a kill at 100 acceptances | 31.0 | 22.8 | |
| At most 16 acceptances wait for one commit | Not measured by itself | | | A few more log entries |
| Heartbeats every 1.5 s while a third of the awaited sites upload | Not measured | | | Up to 270 heartbeats a second |

The runs of 500 sites are not a clean pair. The first had a profiler, and lost 6 s of its second round to one site's backoff. The second had the running sum, and a prototype of the rule in the upload slots.
In both, the seal came up to 6 s after the last receipt: a dropout had announced a heartbeat interval of up to 8 s. That led to the last row.

**Not all sites at once.** They would all finish together, so a failover would repeat the verification of the whole region, and all fsyncs would come last. In the one run below, that round took 29.5 s.

## A relay to the third replica: removed

The target forwarded unaccepted uploads over its idle link, with 4 calls in flight and no fsync, once the open uploads had 256 MiB (`be2536a6`). All local runs above had it.
With 133 sites and 1.6 Gbit/s for each replica, it cut the time from a kill to the offered sum from 4.5 to 2.6 s, for 6% more CPU time.

It lost on three hosts of 4 cores, where the network costs CPU time for each byte, and the target also receives [direct copies](direct-copies.md). With 500 sites, one run each:

| Code | Round 1, s | With a kill at 30 acceptances, s | Regional CPU, s | Uploaded bytes for a value |
| --- | --- | --- | --- | --- |
| 0.5.0 | 33.0 | 24.2 | 112 | 1.26 |
| Direct copies, the running sum, the prototype of the last 400, and the relay | 25.6 | 21.7 | 171 | 1.67 |
| **The same without the relay** | 24.8 | 18.7 | 142 | 1.69 |
| With the relay, and copies for sites that are only as fast as their share | 22.0 | 20.5 | 150 | 1.71 |
| No relay, those eager copies, and a young generation of 40 MiB | 32.0 | 22.2 | 173 | 1.49 |
| No relay, and all 500 sites at once | 24.8 | 29.5 | 205 | 1.90 |
| No relay and no direct copies | 22.8 | 34.2 | 200 | 1.33 |

The last three ran later, when the hosts were noisier. In all runs the hypervisor took 4 to 25% of the first host's busy time, so differences of a few seconds prove little.
The last run's second round also had two leadership transfers, so it does not isolate the direct copies.

With the relay, 133 sites and a kill took 8.1 and 8.4 s, against 8.7 and 8.8 s on other hosts, which does not isolate a gain. It cannot run without the store's internals, so `experiments` has only its nearest design, `THREE_COPIES`.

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
