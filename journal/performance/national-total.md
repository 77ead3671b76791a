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
| G1 grows a limit above 1 GiB only on demand | Peak resident memory at 110,000,000 values: 2,095 MiB before, 584 after. With 30 MB live, G1 had grown the heap to 18 GB at 300,000,000, to collect less often. |
| The aggregate is hashed from the scratch files' bytes | 5.4 ns a value before, 4.3 after |
| `backup` and `restore` run with C2, which has the SHA instructions | 737 MB: 13.5 and 18.6 s before, 4.6 and 4.0 after |

A prefetched file is not listed, so one of a failed derivation expires. Listed files are never deleted.

## Rejected

| Option | Why not |
| --- | --- |
| Drop the hash of the unpacked aggregate, a third of this path's CPU time | Readers and checkers download that file, and its hash runs beside the weights', which is as long. |
| Ask the key holders to sign while the region copies | A recovery may adopt that certificate, and would find no files. |
| Announce the key sum before the leader's norm check | Followers would start 15 to 85 ms earlier, but a dishonest holder could make each derive up to 21 times. |
| Rice-code two values for each store | Built, and removed: 5.5 ns a value before, 5.4 after. |
| A heap *limit* of 512 MiB for a supplied model | It runs within that. But an upgraded federation replays its old versions on the heap, and an emptied replica cannot know at its start that it has such versions. |
| gRPC's automatic window | It pings on every burst of data, also on heartbeats. Not measured. |

## Measurements

`bench` with `"model": "dense"` and one region of 8 sites with one replica, on disk, on a 32-core Xeon that other jobs kept busy. Each row is one run.

| Values, national replicas | Load | Seal to reader in each round, s | Largest national heap; resident, MiB |
| --- | --- | --- | --- |
| 110,000,000, 3 | 55 | 4.4, 2.0, 2.9 | 382; 584 |
| The same under `-Xmx512m`, before the last three changes | 55 | 10.2, 3.2, 3.4, 4.6 | At most 512; 636 |
| 300,000,000, 1, before those too | 87 | 14.7, 11.3, in rounds of 45 and 30 | 2,383 resident |

The 2.0 s were 0.7 until the summary's acceptance, 0.8 until the commit, and 0.5 until the read. The first round also compiles the loops. Three SHA-256 passes are in series, each on one core: the summary's at the region and
again at the national tier, and then the weights'. Only a tree hash would shorten them.

No round of 1,000,000,000 values was run: one machine would need about 70 GB of disk. This path's passes alone, under `-Xmx256m`, took 0.8 s to unmask, 2.1 s to pack, hash and write, and 4.1 s to hash the aggregate.

At 4,000,000 values, with four regions of 8 and three national replicas 20 ms away, three alternating runs gave these times from the last seal to a reader, without each run's first round. The loads were 30 to 110, and the later build also has the regions' changes.

| Build | Median, s | Worst, s | Median from the manifest, s |
| --- | --- | --- | --- |
| Before | 1.07, 1.08, 0.97 | 1.73, 1.43, 1.56 | 0.75, 0.72, 0.67 |
| After | 0.75, 0.86, 0.59 | 0.87, 1.07, 0.61 | 0.39, 0.48, 0.32 |

Under `-Xmx256m` at 110,000,000 values, `audit` verified three versions in 14 s and 420 MiB, and a restored replica replayed the last one's weights to their hash.
