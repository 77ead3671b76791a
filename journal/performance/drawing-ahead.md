# Drawing ahead, and a site's time to its first byte

## Problem

In the main job 70 sites share 8 cores. The last release was recorded 3.1 to 4.9 s after the opening, and a straggler among the last decided the round. Two causes added up:
about 85 ms of computation after the spec, and a training duration that started only once the site had a core.

## Result

One region of 70 sites, 4,000,000 values, 100 Mbit/s and 30 ms links, 4 rounds, data on disk. The site process and the runner had 8 vCPUs of a 32-vCPU AMD EPYC, with the servers
on 2 others and up to two more such runs beside it. Old and new alternated 3 times. Cells are medians, with the worst run in brackets; the host was busy during the first old run.
"New" also has the other changes to rounds and transfers, so only the last two rows isolate a change.

| | Last release recorded in round 1, s | In round 4, s | `cpu_s.site` for a release, ms | Process CPU with start-up, s | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| `2dc7599` | 3.37 (4.61) | 2.35 (3.05) | 158 (229) | 63 (93) | 997 |
| New | 1.36 (1.55) | 1.08 (1.08) | 144 (148) | 69 (77) | 2,757 |
| New, drawing on demand | 2.19 (2.37) | 1.41 (1.67) | 161 (170) | 66 (68) | 1,061 |
| New, with the core wait added to the duration | 2.17 (2.34) | 1.68 (1.77) | 147 (152) | 68 (69) | 2,648 |
| 16,384 values, `2dc7599` | 2.08 (2.96) | 1.32 (1.49) | 39 (55) | 27 (42) | 327 |
| 16,384 values, new | 1.14 (1.21) | 0.94 (0.94) | 34 (34) | 29 (35) | 361 |
| 8 sites in their own processes, 8 rounds, unlimited links, `2dc7599` | 1.81 (2.40) | 1.22 (1.41) | 376 (535) | 7.6 (12.0) | 261 |
| The same, new | 1.21 (1.36) | 0.99 (1.02) | 316 (352) | 8.5 (10.8) | 275 |

**The gain is time, not CPU.** `cpu_s` excludes start-up, where the first draw and its page faults now are. With start-up, these short runs cost more than before. **A lone site misses the
required 250 ms.** The fourth row is a change of schedule that only sites with shared cores gain from. Its cost: a site that waited sends as soon as it is built, so that time shows its own training.
Before, its time showed the training of the site before it.

In the first 97-machine run with these changes, the last release was recorded at 1.8 to 2.2 s, one training duration after a straggler's download.

## Each change

Samples of async-profiler for a release: 24 sites on 3 cores of a loaded machine, 6 rounds, one run before and one after. Unchanged code differed by up to 20% between the two.

| Change | Its own frames, ms |
| --- | --- |
| A checksum instead of reading the payload back and unmasking it | NTT 11.1 to 4.5; fingerprint 3.9 to 2.1; reading and comparing 2.2 to 0; new sums and packing of the mask, about 3 |
| Three Huffman literals for a lookup, instead of zlib | 9.0 to 3.7 |
| Overwriting the previous payload's file | 10.7 to 0.8, mostly page zeroing. Round 1 still pays it. |
| A lookup of the five low-order points instead of an X25519 agreement | 0.9 to 1.0 before; no longer among the frames above 0.4 |
| Computing the budget's cap once | 1.6 before, at a lone site. It also ran every 4 s while idle. |
| Building the protobuf descriptors at start-up | Moves 130 ms out of a process's round 1 |

The checksum gives up one thing: a payload that is damaged between packing and the file is now found by the region, after the site has paid for it.

| Not built | Reason |
| --- | --- |
| One array, `noise + K mask mod K q`, for 4 bytes a value instead of 6 | The site could no longer state its exact contribution, which the history checker needs, and `K q` can exceed 32 bits. |
| Packing the whole payload ahead, and patching the 0.1% of values that an update changes | Dense for a small `K`, and a second way to build a payload. |
| Sharing `a`, the decoded model or the verified spec among a process's sites | No hospital would gain. |
| Fewer ledger fsyncs | The ledger, its mark and the payload's fsync are about 4 ms of CPU together, inside the training duration. |
| A duration step under 1 s | It would show the trial's time more finely. |

## JVM options

Each variant ran 3 times, all ten at once on 3 vCPUs each, servers included. Cells are medians: 8 lone sites for 8 rounds, and 24 sites in one process for 5. Differences under 5% are noise.

| Variant | Lone, ms | Its last release in round 1, s | Its MiB | Shared, ms | Verdict |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 387 | 2.90 | 303 | 173 | |
| No waiting for C2, and default thresholds, in the Vector API classes | 377 | 2.52 | 307 | 176 | Tuning deleted |
| No carrier limit or `MaxHeapFreeRatio` | 394 | 2.84 | 304 | 175 | Tunings deleted |
| No huge pages | 404 | 2.90 | 297 | 169 | Kept: the shared process's total was higher in all 3 runs |
| No warm-up | 532 | 5.12 | 300 | 185 | Kept in the product, since a lone site gains most. It costs about 0.5 s of CPU in all. |
| No inlining of the loops over a block | 379 | 2.99 | 301 | 175 | Adopted: 2 to 7% lower in each lone run |
| `-Xmn24m` | 393 | 3.50 | 272 | 174 | Adopted for a lone site, for its memory |
| Earlier C1 | 410 | 3.11 | 315 | 173 | No |
| `C1MaxInlineSize=10` | 381 | 2.98 | 301 | 173 | No |
| Profiles from the interpreter only | 377 | 3.06 | 299 | 167 | No |

In the first table's setting, 256 KiB TLS wraps (147 ms), two event loops and carriers (143) and earlier C2 (148) gained nothing. `MetaspaceSize`, and a shared process's initial and young sizes,
come from GC logs: a full collection in round 1, and constant marking of a 60 MiB heap. They were not timed separately.

## What remains

A wrong guess was that a lone site's CPU would follow its arithmetic. In one profile of 381 ms, training and building took 96, the compilers 108, Netty's event loop 82, and the virtual threads 87, with
class loading and the benchmark's observers. Round 1 is about a third of the 8 rounds. Reaching 250 ms needs transfers that run far less Java code, or compiled code that outlives the process.

An idle site with a CSV file, under `up --site-processes` on a loaded machine, used 0.45% of a core in the second minute after its first round. Its resident memory was 221 MiB with a collection after the trial,
and 282 without (one run each). `bench` does not make that collection.
