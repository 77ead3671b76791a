# From the seal to a reader, in one pass less

## Problem

At 110,000,000 values a version reached a reader 3.5 to 7.3 s after the seal; the limit is 2.5. The guess was three serial SHA-256 passes. A Java agent that logged method entries and exits in every
process showed otherwise. At `3dfdb2ab`, in the third round on an idle 32-core EPYC, in ms after the seal:

| Step | Leader | Followers |
| --- | --- | --- |
| The region adds and hashes its summary | 0 to 375 | |
| Upload to three replicas | 386 to 881 | The same |
| Unmask into 440 MB of scratch files | 903 to 1,524 | 1,558 to 2,298 |
| Pack, step and hash | 1,529 to 2,275 | 2,298 to 3,340 |
| The region copies the packed aggregate | 2,201 to 2,958 | |
| Certify | 3,300 to 3,370 | |

The three hashes take 0.5 s together at 1.6 GB/s, and already ran behind the workers. The followers ran *after* the leader, and the same unmasking took between 0.1 and 0.9 s.

## Changes

Few were timed alone, since one idle machine served every benchmark.

| Change | Evidence |
| --- | --- |
| The leader commits each key sum before it checks it, so followers work beside it. A dishonest holder costs them at most the leader's 21 passes. | Followers end within 0.05 s of the leader, not 1.1 s after it. |
| Unmasking feeds the Rice coder, and the step reads the packed aggregate, as a replay does. Each chunk has a CRC, because the payload store is exposed to damage. | 440 MB less written at each replica. It costs two decodes, 0.6 CPU seconds. With the row above, in a machine's second run: 3.5 to 3.9 s before, 3.1 to 3.7 after. |
| C2 may not inline the national tier's SIMD loops | Inlined into `transformNext`, `addBlock` exhausted the node budget, and allocated 10 bytes a value: a collection every 10 ms. The pass took 1.0 s before, and 0.5 after. |
| No class unloading in a marking, and an initial heap of 256 MiB | Remark pauses in a run: 715 to 949 ms before, 14 to 62 after |
| 8 segments in progress for a hashed file, not 64 | Writers had spun on the inode's lock for a fifth of the step's CPU time. The hash ends 15 ms after the last write, not 250. |
| With that, a national replica queues 4 chunks of a region's download, not 1 | The copy of 153 MB: 1.0 s before, 0.63 after |
| The warm-up includes the delta step; the Rice decoder takes two codes from a load; a region reads its sites' shares 16 at a time, and prefetches the roster file; up to 8 national event loops above 2^20 values | Not timed |

## Wrong guesses

| Guess | Finding |
| --- | --- |
| Forcing `Lanes.*` inline stops the allocation | The command does not override the node budget. A microbenchmark never showed the fault; JFR's frame types in a real replica did. |
| ext4's journal or dirty-page throttling stalls the writers | The file system has no journal, and no thread waited in `balance_dirty_pages`. |
| A machine's first large run is slow because of the JIT | It is mostly the hypervisor's first touch of a page. Writing 440 MB to the page cache took 0.11 to 0.19 s of thread time in most runs, and 0.8 s in most that used 2 MiB folios, which the guest returns to its host. A second run, with new JVMs, is faster by 3 s. A first round writes about 6 GB. |

## Not built

| Option | Why not |
| --- | --- |
| A tree hash | It would save at most 0.3 s, and change every file's id and every reader. |
| The step inside the unmasking pass | It saves both decodes. But the rotation's last block overlaps its neighbour, and replays need the separate step anyway. |
| Applying a delta in place at a site | It would halve a site's 8 bytes a value. The header's size changes in the first step, and a trainer may still have the file open. |

## Small models

With 4,000,000 values, 467 sites in 12 regions and 5 national replicas 20 ms apart, after the first two changes, one warm round on the idle machine:

| Step | Ends, ms | Serial round trips |
| --- | --- | --- |
| Sum, shares and offer | 60 | |
| Reserve | 115 | 2, one a commit |
| Upload | 219 | 2 |
| A follower's copy, acceptance and seal | 268 | 2, one a commit |
| Approvals and share sums | 366 | 2 |
| Unmask and step | 466 | |
| Save | 505 | A commit |
| Endorsements, and the region's copy | 579 | 1, and 1 for the roster file, which is now prefetched |
| Sign, store, publish and commit | 701 | 4, one a commit |
| Read | 760 | 1 or 2, and 1 for a region's manifest |

The 17 or so round trips are half of that time. Each guards a promise: the reservation a standby's other list, the approvals after the seal a paid round, and the last four a reused number.
Followers learn the key sum 45 to 70 ms after the leader, from a commit and its notice. A direct call would save about 35 ms.

## 1,000,000,000 values

`bench` could not run it: its auditor held each file in an array, and its memory check assumed ten national vectors. The run then showed a bug. A peer rehashes a file before it sends the first chunk, and status requests waited
for that, so a fetch of a file that takes over 2 s to hash gave up and started another rehash, forever. An unchanged file's status now takes no lock.

## Results

On the idle EPYC, with the tracing agent, and data on disk unless stated. Each row is one run.

| Workload | Build | Rounds, s | Seal to reader, s |
| --- | --- | --- | --- |
| `dense-110m.json`, with `period_s` 14, a machine's first run | `3dfdb2ab` | 10.9, 12.7, 10.5 | 6.1, 3.9, 3.4 |
| `dense-110m.json`, a machine's first run, on a busy host | The first two changes, the warm-up and the decoder | 11.0, 9.3, 8.3 | 6.1, 4.3, 4.3 |
| Its second run | The same | 7.2, 5.8, 5.4 | 3.7, 3.2, 3.1 |
| A machine's first run | `ae846225`, which still allocates | 10.4, 5.5, 5.2 | 5.7, 3.0, 2.7 |
| A machine's first run, without the agent | `a82b7787` | 10.3, 4.8, 4.6 | 5.5, 2.2, 2.1 |
| Its second run | `a82b7787` | 5.6, 4.4, 4.5 | 2.5, 2.0, 2.1 |
| `transformer-local.json`, that machine's third run, without the agent | `a82b7787` | 22.8, 17.7, 17.2 | 5.3, 2.6, 2.8 |
| `dense-1b.json`; the sites' and the region's 77 GiB in tmpfs, the national replicas' 47 on disk | `ae846225` | About 84 and 75 | 55, 33 |

**A new machine's first round misses both limits.** A warm round's 2.05 s are 0.25 for the sum, 0.5 for the upload, 0.5 to unmask and store, 0.7 for the step beside the region's copy, and 0.1 to certify.

The last row is from the log and the trace: both versions had all 8 sites, but a timeout of the script ended the history's check, so there is no report. One national replica never obtained version 0, from the bug above.
No heap grew beyond 512 MiB. The start took 170 s.

## Commands and an own trainer

`up --site-processes` with 110,000,000 values under the patient unit: 8 sites with a sandboxed `run_patient_trainer` of 2 patients, and one replica in each tier. The machine's load was 150 to 200, and the commands ran in a terminal.
A round took about 70 s, of which 64 were the training duration that the trial had chosen.

| Command | Time, s | Peak resident memory, MiB |
| --- | --- | --- |
| `model get`; `model publish` | 5.3; 11.4 | 216; 209 |
| `audit` of two rounds | 9.9 | 706 |
| `backup` of 1.4 GB; `restore` | 7.4; 6.2 | 180; 133 |
| Python's `save_weights` | 1.5 | 63 |

The five Java commands drew their progress bars. Each site grew to 3.8 GB, because `up` gave it the built-in trainer's heap. It now uses the launcher's options: a heap of 994 MiB on 32 cores, and 1,150 MiB resident.
Sites that share a process still get the larger heap.
