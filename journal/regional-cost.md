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

## Where the CPU time is now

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

## Not tried

- Adding a payload in the pass that verifies it: about 4 ms, but a refused or uncommitted payload would have to be subtracted again.
- `O_DIRECT` on followers: at most 8 ms.
- Class-data sharing: loading classes is under 1% of the profile, and start-up is not counted.
- One budget of buffered bytes for all uploads, and a smaller JVM, which 300 MiB would both need.
