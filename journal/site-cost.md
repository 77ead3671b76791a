# A site's CPU time for a release

## Problem

The requirement on `workloads/region.json` is 0.25 s for a release, and the aim 0.10 s. Warm microbenchmarks summed to 0.14 to
0.2 s, but the process of 40 sites used 0.53 s for each of its 320 releases. **It now uses 0.30 s, so both are missed.**

Hardware: 32 vCPUs of an AMD EPYC with AVX-512, Temurin 25, data on disk. "Idle" runs had a machine to themselves and
alternated old and new. "Loaded" runs shared one at a load average of 60 to 150, where unchanged code varies by a factor of 1.5.

## Result

`cpu_s.site` of `bin/nareva bench workloads/region.json`, idle. It includes the random trainer, the history's observers and the JIT.

| Change | Before, s | After, s | Median for a release |
| --- | --- | --- | --- |
| Arithmetic, one pass, seeds and serial first releases | 178, 160, 168 | 119, 112, 108 | 0.53 to 0.35 s |
| JVM options of a site | 122, 112, 111 | 98, 98, 94 | 0.35 to 0.30 s |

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
| `-XX:ActiveProcessorCount=8` on top of that | 93 to 82 s, in one loaded run | not yet: it needs an idle comparison, and also limits training |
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

## Key shares as seeds

Five values determine a polynomial of degree 4, and the key is itself random. So five shares can be seeds, and the key and the
other two follow from them. At 25 bits a site's sealed shares shrink from 52,752 to 20,912 bytes, of which 7,840 are key
encapsulations. That is 0.25% of a site's upload (measured: 2.5177 to 2.5113 bytes a value), but 9% of the summary of a region of
39 sites, and 60% of the shares that the national tier relays.
