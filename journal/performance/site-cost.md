# A site's CPU time for a release

## Problem

The requirement on `workloads/region.json` is 0.25 s for a release, and the aim 0.10 s. Warm microbenchmarks summed to 0.14 to
0.2 s, but the process of 40 sites used 0.53 s for each of its 320 releases. **It now uses 0.22 s, which meets the
requirement and misses the aim. A site in its own JVM misses both.**

Hardware: 32 vCPUs of an AMD EPYC with AVX-512, Temurin 25, data on disk. "Idle" runs had a machine to themselves and
alternated old and new. "Loaded" runs shared one at a load average of 60 to 150, where unchanged code varies by a factor of 1.5.

## Result

`cpu_s.site` of `bin/nareva bench workloads/region.json`, idle. It includes the random trainer, the history's observers and the JIT.

| Change | Before, s | After, s | Median for a release |
| --- | --- | --- | --- |
| Arithmetic, one pass, seeds and serial first releases | 178, 160, 168 | 119, 112, 108 | 0.53 to 0.35 s |
| JVM options of a site | 122, 112, 111 | 98, 98, 94 | 0.35 to 0.30 s |
| The [second pass](#second-pass-threads-memory-and-compilers), still at 20 bits | 112, 101, 97 | 70, 71, 71 | 0.32 to 0.22 s |

The last candidate also had changes to replication, with a stall that lengthened its rounds from 3.8 to 5.5 s. With the site's
changes alone, rounds took 3.8 s and the sites 58 to 61 s, on 16 vCPUs.

## Roofline

For 4M values at 20 bits, a site hashes 13 MB (7 ms), draws 80 MB of keystream (7 ms), runs two NTT passes of 2.7M 8-lane
butterflies (an estimated 3 ms at 2 cycles each), writes 13 MB to files (6 ms) and moves them through TLS and a socket (about
10 ms). With a few passes over memory, the floor is about 40 ms.

The profile (async-profiler, loaded, one run each) shows the rest, in ms for a release. The last column also has the smaller
model download. Each total is 25 to 60 ms below the operating system's figure; that remainder was not attributed.

| Part | Baseline | Before the JVM options |
| --- | --- | --- |
| JIT compiler threads | 62 | 79 |
| Network event loops | 43 | 30 |
| Mask, and unmask for the self-check | 68 | 28 |
| Clip, round, noise | 70 | 22 |
| Pack, unpack, fingerprint, checksum | 43 | 11 |
| Key shares | 16 | 6 |
| Finite checks | 10 | 4 |
| Everything else: hashes, files, GC, scheduling, trainer, observers | 82 | 81 |
| Total | 394 | 261 |

The run is too short to amortize the JIT. In two loaded runs, round 1 cost 24 to 27 s, and each of rounds 5 to 7 cost 0.19 to
0.24 s a release, with the compiler still at work.

## Attempts

Warm times are for one pass in thread CPU time, loaded, from a throwaway driver that alternated versions.
`experiments/run org.openjdk.jmh.Main` has the same steps and the auto-vectorized variants.

| Attempt | Its own effect | Kept |
| --- | --- | --- |
| Vector API NTT on 8 interleaved ring elements: no transposition, and rejected words of `a` replaced in place | Mask 30, 31 to 12, 18 ms | yes |
| Radix 4 instead of radix 2 | Mask 18, 21 to 15, 16 ms | yes |
| 16 interleaved bit streams | Pack 8.4, 5.5 to 2.0, 2.8 ms; unpack 9.6, 9.1 to 1.9, 3.4 ms | yes |
| Vector API addition | 6.2, 6.1 to 1.4, 1.5 ms | yes |
| A SIMD fast path in the sampler | Release 35 to 45 ms, to 22 to 27 ms | yes |
| One pass to write, and one to verify by exact comparison instead of a 32-bit checksum | Checksum 11 ms, to about 3 ms of copying and comparing | yes |
| Finite check by a float maximum. The integer form was not vectorized. | 9.2 to 3.8 ms | yes |
| The first four items with the sampler and the single pass, end to end | 135, 138 to 144 s: no gain | |
| A warm-up on dummy data at start-up | 144 to 101 s | no: it moves CPU time out of the measurement, and adds work for a lone site |
| The first 4 releases of a process one at a time, with the finite check and the seeds | 144 to 99 s | yes |
| One copy less in the keystream | Within the noise | yes: less code |
| Keystream refills of 4 KiB | Within the noise when warm, slower when cold | no |
| C2 only for an allow list | 102 to 95 s: JIT 50 ms less, event loops 15 ms more | no: the trainer needs C2 too |
| No C1 profiles, as in regions | Mask 16 to 85 to 225 ms; 223 s end to end | no |
| No C2 for the network stack, 4 carrier threads, huge pages, no heap shrinking | See the result. Not measured separately. | yes |
| `-XX:ActiveProcessorCount=8` on top of that | 93 to 82 s, in one loaded run | no: it also limits training; the second pass sets thread counts directly |
| A Freivalds check instead of the second NTT | Not built. To be as strong it must expand `a` again, which leaves little to gain. | |

The main wrong guess was that warm speed decides the figure. Forty sites ran unoptimized code at once, and contended for its
profiling counters. Faster kernels gained nothing until that was removed.

## Costs

- A JVM's first release takes 0.6 to 1.0 s of the calling thread instead of 0.45 s, because Vector API code is slow until C2
  has compiled it. Later releases save about 45 ms each, so a lone site breaks even after about 10 rounds.
- The gain needs wide vectors. One loaded run gave 31 ms for the mask with `-XX:UseAVX=2`, and 38 ms with 128-bit vectors. The old
  code was not measured at those widths.
- Three short JMH runs on an idle machine (1.5 s of warm-up) gave 33, 27 and 22 ms for the mask, against 32 to 34 ms for the
  old one. Longer runs on the shared machine gave 11 to 22 ms and showed no boxing. The difference is unexplained.

## Second pass: threads, memory and compilers

Runs of `region.json` were pinned to 16 otherwise idle vCPUs while the other 16 were loaded, one run for each variant. Unchanged
code gave 96 and 90 s, so a total cannot resolve a small change. Each gain below is therefore that of the threads or stack frames
that the change touches (async-profiler, kernel frames included), in seconds for all 320 releases at 20 bits. SHA-256, whose work
is fixed, took 2.9 to 3.0 s in each of the profiles behind a kept change.

The first profile had 19 s in the network code and its wake-ups, 18 s in the compilers, 9 s in the masks, 8 s in drawing, and
7 s in page faults and collections. Start-up and round 1 took 37 s, and a later round 8.5 s.

| Attempt | Its own effect, s | Kept |
| --- | --- | --- |
| An event loop and a carrier for every 20 sites, instead of 8 loops and 4 carriers | Event loops 17.1 to 10.7; the run 90 to 71 | yes |
| One event loop and one carrier | Those threads 20.7 to 17.2 | no: it leaves no slack for a faster region |
| C2 only for an allow list, which now includes the trainer | C2 9.5 to 3.6. Training on 100,000 CSV records takes about 0.35 s with either list. | yes |
| Wait for C2 in Vector API classes, and lower their thresholds to a fifth | A JVM's first mask: 0.2 to 0.7, to 0.05 to 0.15, in a driver | yes |
| Reuse the model and release arrays; the random trainer overwrites the model | Page faults 3.9 to 5.4, to 0.3 to 2.5; collections and their barriers 1.9 to 5.8, to 1.3 to 1.6; peak memory 2.6 to 1.2 GiB | yes |
| Omit the product's error term for a modulus below 2^21 | NTT 5.9 to 4.5 | yes |
| Two entries for each twiddle load and range check | NTT 4.5 to 4.0 | yes |
| One sum instead of two in the fingerprint, and no new keystream when its table grows | 2.5 to 1.8 | yes |
| Write the payload in aligned blocks of 256 KiB | File system calls 4.3 to 2.5 | yes |
| Upload chunks of 256 KiB, not 128 | Network code 14.7 to 13.7 | yes |
| Validate a round key by decoding it and one X25519 agreement, not by an encapsulation | 1.1 to 0.3 | yes |
| A Vector API finite check, and the first 2 models one at a time | 1.5 to 0.9. Without the second part, 1.1 and 1.6. | yes |
| Decode the training copy in chunks | 1.7 to 1.6 | yes: it writes into the reused array |
| No C1 profiles, with forced inlining in the NTT | The run 75 to 89 | no |
| No C1 profiles of virtual calls, inlined calls and casts only | The run about 60 to 73; the network threads gained little | no |
| The parallel collector, before arrays were reused | Collector threads 2.2 to 17.7 | no |
| Lower C2 thresholds, so that other code sheds its profiling sooner | Network threads 2 to 3 less, C2 2 to 3 more | no |
| C2 for Netty's TLS and buffer classes (14 bits) | Event loops 10.2 to 8.6, C2 3.4 to 7.7 | no |
| A young generation of at most 96 MiB, with 4 collector threads (14 bits) | Collector threads 1.8 to 1.2 | no: with `ActiveProcessorCount=32`, the run took 66 and 65 s |
| The NTT in a `MemorySegment` aligned to 64 bytes, with explicit conversions | Mask 12 to 23 ms, and twice as slow when cold | no |
| Five fingerprint sums in one loop | 3.9 to 16 ms, probably no longer vectorized | no |

A wrong guess: the profile attributed 4 s to the NTT's stores, so alignment looked like the cause. Aligned arrays gained nothing,
while a run without range checks gained 15 to 25%. The loop is limited by its instruction count.

Reusing arrays keeps the release's array alive during training, so a site's heap limit grew from 12 to 13 vectors.

### What remains

In ms for a release, at 14 bits, from one profile on 16 busy vCPUs. The smaller payload by itself changed the total from 61 to 59 s.

| Part | ms |
| --- | --- |
| Netty, gRPC, TLS, sockets, polls and thread wake-ups. AES-GCM is about 1 ms of it. | 47 |
| Compilers, start-up included | 24 |
| Clip, round, noise, quantize | 23 |
| Mask, and unmask for the self-check | 20 |
| Hashes, files and ledger | 17 |
| Model decoding, trainer, finite checks, page faults and observers | 17 |
| Seals and signatures | 8 |
| Fingerprints and packing | 7 |

The profile is now flat. The aim would need fewer passes over memory (there are ten), a transport with less work for
each TLS record, and compiled code that outlives the process. An NTT in 32-bit lanes for `q = 12289` might save 10 ms; it was not
built, because it would be a second implementation.

### A site in its own JVM

Eight sites with `--site-processes`, at 19 to 20 bits, one run each. Rounds are sampled from one of the processes.

| CPU time, s | Before | After | After, with a class-data archive |
| --- | --- | --- | --- |
| Start-up | 5.3 | 3.6 | 2.4 |
| Round 1 | 3.4 | 1.9 | 2.1 |
| A release, mean of 8 rounds | 1.03 | 0.63 | 0.67 |
| A release, mean of 32 rounds | 0.52 | 0.40 | |
| Rounds 25 to 32 | 0.31 | 0.26 | |
| Peak memory in 32 rounds, MiB | 482 | 254 | |

A lone site thus does not reach 0.25 s within 32 rounds: it runs each piece of code 40 times less often than a process of 40
sites, so less of it is compiled. The archive (`-XX:DumpLoadedClassList`, then `-Xshare:dump`) takes 57 MB, omits BouncyCastle's
signed classes, and must be rebuilt for each JDK and release. It saves 1.2 s once for each start and nothing in a round, so it is
not used.

## Key shares as seeds

Five values determine a polynomial of degree 4, and the key is itself random. So five shares can be seeds, and the key and the
other two follow from them. At 25 bits a site's sealed shares shrink from 52,752 to 20,912 bytes, of which 7,840 are key
encapsulations. That is 0.25% of a site's upload (measured: 2.5177 to 2.5113 bytes a value), but 9% of the summary of a region of
39 sites, and 60% of the shares that the national tier relays.
