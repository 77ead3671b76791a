# What a contribution costs a region

## Problem

At the tag `baseline`, `workloads/region.json` cost three regional replicas 0.47 to 0.51 s of CPU for each receipt, and the leader
reached 761 to 794 MiB. The requirements are 0.19 s and 600 MiB; the aims are 0.09 s and 300 MiB.

Unless stated, figures are single runs of `bin/nareva bench workloads/region.json --report report.json` (`cpu_s.region` over 288
receipts) on a shared 32-vCPU AMD EPYC virtual machine with ext4, at load averages of 23 to 130. That load changes CPU times by up to
1.5 times. So each profile (async-profiler, kernel frames included) is also given in **hash units**: all samples over those in SHA-256,
whose work is fixed for each payload.

## Roofline

For one payload of 10 MB, on the same machine and under the same load.

| Work | Times | Each, ms | Total, ms | Source |
| --- | --- | --- | --- | --- |
| SHA-256 | 3 | 7.1 | 21 | `openssl speed -evp sha256`: 1.42 GB/s |
| Write, fsync and delete a file | 3 | 4.8 | 14 | A C loop with 512 KiB writes |
| Loopback TCP: 3 receives, 2 sends, and a 3 MB model | | 2.0; 2.9 | 13 | The same program |
| AES-GCM over 53 MB | | | 13 | BoringSSL's share of the profile |
| Read, unpack, fingerprint and add | | | 12 | Their share of the profile |
| Sum | | | 73 | |

The aim of 0.09 s is 1.2 times this, and would leave 17 ms for Raft, readers, the history's observers and compilation. Eight
rounds last under a minute, so compilation and interpreted code count in full.

## Attempts, in order

| Change | Its own gain | CPU, s | Hash units | Leader, MiB | Kept |
| --- | --- | --- | --- | --- | --- |
| None | | 0.47, 0.51 | 24.0 | 761, 794 | |
| C2 only for the loops over payloads | Compiler threads: 39.4 to 9.3 s | | | | Yes |
| 2 carriers for virtual threads, not 32 (same run) | Carriers: 38.7 to 27.9 s | 0.41 | | 684 | Yes |
| Frames over TLS between replicas, not gRPC | A follower's replication threads: 17.7 to 12.3 s; the leader's: 15.3 to 9.8 s | 0.33 | 14.7 | 699 | Yes |
| Upload chunks as views of Netty's buffers, with 4 carriers and a 24 MiB young generation | None seen | 0.34 | 13.4 | 816 | The young generation |
| No C1 profiles, no leak detection, 512 KiB pushes, a wake-up only for a whole chunk | Not separated | 0.32 | 12.1 | | Yes |
| Heap limit of 158 MiB, not 348, with a trim of the native heap each second (same run) | Peak memory; but the leader's page faults rose from 167,000 to 881,000 | | | 550 | The limit |
| Pool chunks of 16 MiB for pushes, one copy of an upload chunk, a trim each minute | Page faults: 881,000 to 68,000 | 0.31 | 11.9 | 460 | Yes |
| Write water mark of 256 KiB, TLS batches of 128 KiB, downloads in 255 KiB chunks, huge pages | Sending the model: 1.4 to 0.9 hash units | 0.22 | 10.2 | 488 | The water mark and huge pages |

Where a row has several changes, they were not measured apart. The payload then shrank from 12 to 10 MB and the model from 16 to 3 MB,
and unpacking was vectorized; those changes have their own entries.

**Compilers.** A third of the first profile was compilation, of two copies each of Netty and gRPC, of Ratis and of Jetty. Payload bytes
pass through native code and intrinsics, so C2 gains little there. `-XX:TieredStopAtLevel=1` is no option: SHA-256 and the Vector API have
intrinsics only in C2. A directives file and `MaxNodeLimit` gave the same result, and the latter needs no file. A replica that runs for
days would recover C2's cost; that case was not measured.

**Heap.** The serial collector of JDK 25 grows the old generation to the heap limit before its first full collection: 311 MiB of it were in
use, against 22 MiB on a follower. The limit is therefore the peak. `bin/nareva` set none, so it now asks `JvmCommand` for a node's
options, at the cost of one more JVM start. The summary's key shares are streamed, so that the limit need not depend on the region's size.

## Memory with 133 sites

`bin/nareva bench workloads/large-region.json --report report.json`, one run each, at load averages of 74 to 170. A follower needs about 235 MiB.

| Flow-control window | Other differences | Leader's peak, MiB |
| --- | --- | --- |
| 1 MiB | TLS batches of 128 KiB | 564 |
| 1 MiB | A trim every 2 s, and twice the load | 642 |
| 768 KiB | Upload chunks of 124 KiB, to fit a pooled buffer | 557 |
| 768 KiB | | 556 |
| 512 KiB (kept) | A trim every 2 s (kept); links of 1 Gbit/s and 2 ms, no dropouts, stragglers or fault | 505 |

When the leader is the bottleneck, every upload fills its window. `main.json` on separate machines reached 713 MiB with 1 MiB for that
reason. The smaller window has a price, which is calculated and not measured: gRPC renews a window when half is used, so a site with a round trip
of 30 ms can fall to 70 Mbit/s. A straggler is unaffected. In the third run, 145 MiB of the peak were direct buffers and 156 MiB the heap; about 90 MiB were
not tracked by the JVM, probably freed memory in glibc's arenas.

## Where the CPU time was after these attempts

With the smaller payload and model, two runs cost 0.28 s (profiled, load 91) and 0.30 s (load 126). **The required 0.19 s has not been shown.** No
run on an idle machine was made. Of the samples in a profile of the first rounds, about a third is the roofline's work. Compilation is 17% and Raft 9%. The rest
is spread thinly over Netty's handling of 16 KiB TLS records, thread wake-ups, gRPC and the readers' HTTP requests.

## Failures and wrong guesses

- "A `ByteString` can wrap Netty's direct buffer." In protobuf 4.36 `unsafeWrap` copies a direct buffer, as the profile showed. An upload chunk now costs one
  allocation and one copy instead of two of each. Pushes between replicas have no heap copy.
- "Larger TLS batches are free." With `SslHandler.setWrapDataSize` above 16 KiB, a large write that is queued before the handshake ends makes
  Netty loop forever in `wrapMultiple`. The benchmark passed; `PeerNetworkTest` and `SnapshotTest` hung. It was removed.
- Without C1's profiles, C2 sometimes fails to unbox vectors: `Packing.pack` took 20 ms instead of 2 ms in one JVM of three. A region packs once a round, and unpacking was
  unaffected. No other role gets these options.
- "Pooled buffers cost nothing." Netty frees a pool chunk as soon as it is empty. Allocating and zeroing 4 MiB chunks was 2% of all CPU time.

## Leader fan-out against a chain, on paper

| | Fan-out | Chain |
| --- | --- | --- |
| Transfers and hashes of a payload | 3 and 3 | 3 and 3 |
| Leader's egress for 133 sites | 2.7 GB | 1.3 GB |
| Time for that at 10 Gbit/s; at 1 Gbit/s | 2.1 s; 21 s | 1.1 s; 11 s |
| A slow or dead follower | Delays nobody | Stalls uploads until the chain is reordered |

A chain saves no CPU time in total. A straggler needs 8 s to upload, so at 10 Gbit/s the chain would not shorten a round either. It was not built. It pays where
replicas are joined by less than about 3 Gbit/s.

## Second pass: fewer wake-ups, entries and hashes

A profile at 0.36 s (async-profiler adds about a fifth) gave, in ms for one receipt: virtual threads 73, the replicas' event loops 56, followers' handlers 52, gRPC's
event loops 47, compilers 33, Ratis's threads 20, Jetty 11. SHA-256 was 24 of these and AES-GCM 7. Threads were scheduled about 600 times for each receipt, at about 50 µs of kernel time
each, and ran with cold caches: a check of a peer's certificate took some 20 µs.

**On an idle 32-vCPU AMD EPYC virtual machine,** alternating, with the command at the top of this entry:

| Code | Payload | CPU for a receipt, s |
| --- | --- | --- |
| Before this pass (`0171a8b`) | 10 MB | 0.297, 0.233, 0.221 |
| After it, without the last change in the next table | 10 MB | 0.200, 0.187, 0.183 |
| Before this pass, in a second series | 10 MB | 0.306, 0.248, 0.233 |
| After it, with quantized releases (`b6e3820`) | 7 MB | 0.166, 0.163, 0.160 |

The last row meets the required 0.19 s. The second row also includes the relay between followers, 256 KiB upload chunks and a cheaper fingerprint, which have their own entries.

The single changes were measured on 16 cores of a machine whose other 16 were overloaded. Equal runs there differ by 20%, which is more than any one change gains,
so each gain is the affected code's share in one profile before and one after.

| Change | Affected code, ms for a receipt |
| --- | --- |
| A follower checks a CRC32C, not a second SHA-256 (`PrefixVerifier`) | Followers' hashing: 19 to 1 |
| A chunk is stored by the thread that decrypts it, at multiples of 512 KiB, in a file that stays open | Opening and writing: 15.5 to 9.3. In a C loop, aligned writes take 5.8 ms a file instead of 7.6 |
| No Netty pipeline between replicas: the caller encrypts and writes (`FrameChannel`) | 56 to about 45, of which 3 are a cache of certificate owners. Not visible in that run's total |
| One log entry for the commands of 100 ms (`CommandBatcher`) | Appends, log and state machine: 23 to 20. A command can wait 100 ms longer |
| A commit index entry waits up to 120 ms for the next append | The same: 20 to 14.5. A follower can apply that much later |
| HTTP/2 frames as composites of TLS records | Assembly: 3.6 to about 1; parsing: 2.9 to 3.2 |
| Reused arrays for chunks | Garbage collection: 5.7 to about 3 |
| A site probes for a new leader after 700 ms, not 200; no second timer on a bulk call | Not measurable. Followers had answered 660 probes in a run |

**Why a CRC is enough, and when it is not.** Replicas trust each other, so a follower needs only to detect damage on the way. But a site can upload a wrong prefix with the right CRC, let
the leader reject it, and then upload the right bytes while a follower still holds the wrong ones. So the CRC counts only if all of a copy's bytes carry the random id of the
one write that was hashed. `BlobStoreTest` forges such a prefix.

With 7 MB payloads, seven runs on the shared machine cost 0.171 to 0.203 s, where the code before this pass cost 0.275, 0.286 and 0.359 s. In the best run, a
late round cost 0.145 s for a receipt, and warm-up the remainder. **The aim of 0.09 s is missed.** Fixed costs now weigh as much as the payload: each
receipt comes with 10 polls, 4 other calls and about 2 reads of the latest version, and with about 25 ms of compilation.

### Tried and not kept

| Attempt | Result |
| --- | --- |
| Profiling in the interpreter, so that C1 compiles each method once, without counters | Compiler threads: 11.0 to 8.2 s in a run. No gain in total |
| Five times higher compile thresholds; less C1 inlining | Less compilation, no gain in total |
| One event loop and one carrier | About a tenth less in those threads, but it caps a leader's throughput |
| Each replica pinned to 2 cores | 0.219 s against 0.237 s, which is within the noise. Migration between cores is not the main cost |
| Compact object headers, and no Netty recycler | 0.174, 0.191, 0.180 s against 0.199, 0.186, 0.183, 0.197 s |
| `O_DIRECT`, in a C loop only | 4.1 ms a file instead of 5.8 with 512 KiB writes, and 24 ms of wall time instead of 17. A relay would read from the disk |
| A heap of 110 MiB with a young generation of 12 | See below |

### Memory

`large-region.json` peaked at 442 and 458 MiB. **The aim of 300 MiB is missed.** At 432 MiB, the heap had 150, direct buffers 128, and classes, code and the JVM itself
about 150. With a heap of 110 MiB the peak was 413 MiB, but up to 78 MiB were live and the leader made 12 full collections of up to 0.6 s, which is too near the election timeout.
When the leader is the bottleneck, each of 128 uploads holds a window of 512 KiB and a chunk of 256 KiB. Reaching 300 MiB needs one budget for all uploads.

### Wrong guesses

- "Four simultaneous runs share their noise, and so compare well." Rounds took twice as long, polls and heartbeats grew with them, and the three unprofiled ones cost the same.
- "A partial chunk can wait 1 s." An upload's first write waited for any status of a follower, and no follower had one before the first chunk. Every upload stalled for 1 s, and
  a round took 5.5 s instead of 3.5. No test failed; a thread dump found it.
- Netty's BoringSSL engine reports `NEED_UNWRAP` after a delegated task although it has output to produce. The handshake needs a `wrap` after each task.

## Third pass: the compilers' selection

C2 compiled only listed classes, and the list lacked `PrefixParity`. Its XOR cost 34 of 148 ms for a contribution (async-profiler, `region.json`, 8 cores of a shared Xeon virtual machine).
The runs below had load averages of 35 to 60, and equal runs differ by 20% there. Profiling adds about 8 ms.

| Change, in order | Its own gain, ms | Region, ms |
| --- | --- | --- |
| None, profiled | | 158 |
| The XOR as a plain loop over two arrays, in C2 | 34 to 0.8 | 118 |
| No list: C2 takes any method after a million calls or iterations, and 20,000 in the masking and SHA classes | None, but nothing can be omitted | 119 |
| C1 after 30 calls instead of 200 | Interpreted code: 15 to 4; compilers: 15 to 17 | 103 |
| The [sum in a file](regional-sum.md), and `packBlock` without a vector that outlives an iteration | Packing: 3.4 to 0.1. Not profiled: | 95, 92, 93 |

Alternately, `af6766a8` against `d68965b5`, which has other changes too: 171, 155, 165 against 111, 120, 96 ms, at load averages of 50 to 145.
Against `818ad04f`, at 27 to 80: 150, 136, 165 against 101, 89, 108 ms. **The required 90 ms was met in one run of three, and the aim of 60 is out of reach.**
One region of 39 with the links and period of `main.json`, both at the same time: 193 against 154 ms, the latter profiled. That is far from half. `main.json` itself was not run.

| What remains, of 99 profiled ms | ms |
| --- | --- |
| TLS, TCP and framing: gRPC; between replicas | 14; 8 |
| Compilers | 18 |
| Unpack, lift and add; SHA-256; fingerprint; parity | 7; 5.5; 4.4; 0.8 |
| Files | 9 |
| Raft and the state machine | 9 |
| Handlers, readers, signatures, scheduling, collections and the history's observers | 23 |

Key holders now get the same options: 88 to 64 ms for a contribution, in one run each. Sites and the national tier keep their profiles, and exclude only libraries and generated code from C2.

### Failures

- The same thresholds with profiles cost a region 161 ms and a site 320, since most code then stays in C1's profiling tier. Without profiles a site cost 288.
- Without type profiles, C2 boxes a vector that is the receiver of its own next operation. A new width check in `Fingerprint` did that, and took a fifth of a region's time at 110M values.
  `RegionalKernelsTest` now runs the kernels with a region's options, and fails if they keep allocating.

## Not tried

- Adding a payload in the pass that verifies it: about 2.5 ms, but a refused or uncommitted payload would have to be subtracted again.
- Relaying a chunk from its receive buffer instead of from the file: at most 5 ms.
- One stream instead of a site's polls, and `latest` without the servlet layer: an estimated 8 and 5 ms.
- Class-data sharing: loading classes is 1% of the profile, and start-up is not counted.

## Fourth pass: the main job on one machine

A contribution cost a region 100 ms in `region.json` and 520 ms in `main.json`. The guess was that each of 108 JVMs pays for its warm-up. That was a third of it.
The rest was feedback: a saturated machine delays answers, late answers start probes, and probes saturate the machine.

**Method.** The first 2 rounds of `main.json` on a shared 32-vCPU AMD EPYC virtual machine, whose other users took 15 to 35% of it. CPU times are `cpu_s`; shares are from async-profiler and `/proc/PID/task/*/schedstat`.
These are single runs, and only the first had the 60 s period. [docs/performance.md](../../docs/performance.md) has the alternating runs on an idle machine.

| Code | Profiled | Rounds, s | Regions, CPU s | Their event loops, share |
| --- | --- | --- | --- | --- |
| `3dfdb2ab` | Every process, which inflates this row | 98.7, 53.8 | 1,512 | 40% |
| Fewer probes and grants on the subscription (`227db673`), with the class archive, batched acceptances and the early warm-up | 6 regions | 37.1, 34.2 | 793 | 23% |
| `21588bd8`, with later probes of a slow leader (`099d9cb0`) | 5 regions | 24.1, 34.6 | 609 | 16% |

| Change | Its own gain |
| --- | --- |
| A dropped site of the benchmark no longer connects. gRPC dials even for a call whose deadline has passed, and the search for a standby opened a new channel after each failure: about 500 TLS handshakes a second, calculated. | Together with the later probes: a follower's event loops and handlers, 31 to 12% of its samples |
| `ClassArchive`: one static CDS archive for all roles, from a sample round in one JVM | A region's start-up: 25.2 to 19.2 CPU s. Its first 3 rounds: 18.7 to 17.8 s, which is within the noise. Creating it took 27 s on the loaded machine. |
| `AcceptanceBatcher`: an acceptance waits up to 1 s while other live sites are awaited. Each saved entry also saves a national entry and a call to each key holder. | Not separated in `main.json`. None where all sites deliver within a second, as on an unsaturated machine. |
| `KernelWarmUp` runs at the start of every replica, not in a leader's first round, and covers the fingerprint and SHA-256 | Moves an estimated 0.3 CPU s of each leader to start-up, and adds as much for each follower, whose failover then needs no compilation of kernels. No CPU time is saved. |
| `BatchingSslContext`, and reads of up to 256 KiB | `region.json`, both at the same time: event loops 6.3 to 5.7 s, regions 36.2 to 35.1 s |
| A regional follower learns of a commit with the next heartbeat | Not measured; at most one call less for each entry and follower |
| A follower's appends predict its bulk calls | Under saturation, leaders had changed their copy target 53 to 261 times in 72 regional rounds, since an untried follower counted as instant |
| No C2 for the JDK's class loading, jars and locales at the national tier | Not measured; they were about a fifth of C2's time there |

### Result on an idle machine

0.4.3 (`50c8c4a3`) and `7b66b207` ran those 2 rounds alternately on an idle 32-vCPU AMD EPYC virtual machine, with the 60 s period and no profiler. Every round included all 1,253 eligible sites, and every history passed.

| Figure, for each run | Required | 0.4.3 | `7b66b207` |
| --- | --- | --- | --- |
| Round 1, s | | 70.3, 60.3, 63.5 | 30.9, 32.7, 31.1 |
| Round 2, s | Worst round: a third | 57.1, 65.5, 72.5 | **43.1, 40.3, 48.1** |
| All nodes, CPU s | Half | 2,760, 2,738, 2,817 | **1,592, 1,513, 1,577** |
| Regions; sites | | 1,555, 1,588, 1,651; 1,018, 958, 962 | 802, 761, 796; 570, 545, 565 |
| National replicas; key holders | | 141, 140, 152; 47, 52, 52 | 155, 144, 151; 65, 62, 65 |
| The whole machine before round 1, CPU s | | 1,540, 1,339, 1,404 | 1,293 with the archive's creation, 1,296, 1,198 |
| Changes of a copy target | | 221, 210, 228 | 117, 144, 147 |

Both requirements are missed. The prediction from appends did not end the changes of a copy target, and no gain of its own is shown.
Round 2 is the slower one although its code is compiled: its median release comes after 8 s, but its last after 32 to 37 s, against 20 to 22 s in round 1. The cause was unknown; [later runs](waiting-sites.md) point to the disk.
Sites prepare round 1's noise at start-up, and round 2 overwrites recycled files; neither was tested as the cause. In the third run's round 2, two regions without a fault moved to a standby and back.

`region.json` cost 110 ms for a contribution in one run of `a82b7787`, at a load average of about 20. **The required 90 ms is not shown.**

### Compiler options: no gain

Six regions of 30 sites ran in one federation, each with other options, for 3 rounds. Regions with equal work differ by about 8%.

| Options | Start-up, CPU s | Rounds, CPU s |
| --- | --- | --- |
| 4M values, C1 after 30 calls (kept) | 19.2 | 17.8 |
| After 250; after 1,500 | 16.7; 16.0 | 21.1; 25.3 |
| Less C1 inlining | 17.3 | 19.8 |
| No flushing of code, and a fixed heap | 17.1 | 19.3 |
| 16,384 values, the same options | 16.9 | 12.5 |
| C1 without counters (`TieredStopAtLevel=1`); with invocation counters only | 16.2; 17.5 | 12.0; 12.6 |
| C1 after 6 calls | 19.5 | 12.4 |
| One event loop and one carrier | 16.2 | 11.9 |

- JDK 25's AOT cache links no classes while an incubator module is loaded, so with the Vector API it is a plain CDS archive.
- A leader compiles 10,000 methods at start-up and 2,700 in its first round, spread over 30 packages. Only a whole rehearsed round would warm them, and it would save no CPU time.

### What remains

The profile is flat. Of a region's samples in the last run, compilers take 24% and interpreted code, linking and class loading 11%. Storing, hashing, copying and adding payloads take about 25%, Raft and the state machine about 15%,
and gRPC most of the rest. A thread wakes about 600 times for each contribution, with cold caches. The round ends with its largest region: all uploads share the cores evenly, so the benchmark kills that region's leader late, and a cold successor then needed 8 s.

Not tried: subscriptions handled on the event loop (an estimated 4% of a leader), stopping Ratis's pause monitor (1%), caching the verification of the latest version (1%), and dropping a follower's pages after the fsync.
