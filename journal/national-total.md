# From the summaries to a served version, by segments

## Problem

A national replica held the masked total, the aggregate and copies of both as arrays, and one thread ran each loop. It hashed each summary twice, and Rice-coded the aggregate twice: once for the record, once for the file.
A trace of method entries and exits then showed that most of the time after the commit was the region's copy.

## Where the total lives

Writing 440 MB from 8 threads to unlinked files on ext4, then overwriting and reading them; the second of two runs, in ms:

| Storage | First write | Overwrite | Read |
| --- | --- | --- | --- |
| One file, `pwrite` | 147 | 76 | 37 |
| One file, mapped | 171 | 19 | 21 |
| 16 files, `pwrite` (chosen) | 54 | 33 | 32 |

The first guess was to reuse one file across rounds, to save the page allocation. The cost was the inode's lock instead, so fresh files for each round are cheap, and nothing is shared between derivations. A mapping also turns a full disk into a signal.
Recomputing the aggregate at each read would need no file, but unmasks three times.

A stored aggregate gets no index: one scan finds its chunks, at 7.5 ns a value, and then all cores decode. That keeps one format for all releases, and replays need no scratch space.

## Changes

| Change | Gain by itself |
| --- | --- |
| One pass adds the last summary, fingerprints, unmasks and takes the norm, on all cores | 110,000,000 values in 85 ms, on 32 cores at a load of 45 |
| The record takes the packed aggregate's hash from the store | One encoding and one hash fewer: 7.5 ns a value at each replica. The record now waits for that fsync, which ends before the step does. |
| A summary that this process hashed on arrival is not hashed again | About 1 ns a byte, on one thread, before the unmasking. A copy that a peer's CRC admitted still is. Damage by the disk fails the fingerprint, which repeats the hashes once. |
| A region's HTTP/2 window to the national tier is 8 MiB, not 1 | 7 MB at a round trip of 20 ms: 280 ms before, 125 after |
| A region downloads the four input files at once | Three round trips: 80 ms |
| It starts on each as soon as the leader has stored it, during the step | The wait for the copy, with the two rows above: 400 ms before, 41 after |

A prefetched file is not listed, so one of a failed derivation expires. Listed files are never deleted.

## Rejected

| Option | Why not |
| --- | --- |
| Drop the hash of the unpacked aggregate, a third of this path's CPU time | Readers and checkers download that file, and its hash runs beside the weights', which is as long. |
| Ask the key holders to sign while the region copies | A recovery may adopt that certificate, and would find no files. |
| Announce the key sum before the leader's norm check | Followers would start 15 to 85 ms earlier, but a dishonest holder could make each derive up to 21 times. |
| gRPC's automatic window | It pings on every burst of data, also on heartbeats. Not measured. |
