# Masking scheme

## Problem

A site must be able to send one message and vanish, and a region must not learn even its own sum. The site's work for 4M
values (clip, round, noise, mask, fingerprint, pack, and one unmask as a self-check) should take under 0.1 CPU-second.

## Choice of scheme

These figures come from the design prototypes and were not repeated here.

| Option | Why not, or why |
| --- | --- |
| Pairwise masks in each region | Four exchanges that each wait for the slowest site; the region sees its plain sum. |
| AES seeds replicated among key holders | Each holder expands about 21,000 masks a round, an estimated 65 core-seconds. |
| Two-server sharing with proofs | An estimated 1 GB from each site. |
| Ring-LWE with a Shamir-shared key | Chosen. One message, no dropout recovery, and the privacy noise is the error term. |

## Decisions made without a measurement

[site-cost.md](../performance/site-cost.md) later replaced the auto-vectorized loops and the layout that the figures below describe.

- **Keys and `a` are drawn in the NTT domain.** Uniform there is uniform in the ring, so no forward transform exists.
- **Doubles with FMA.** Two FMAs give an exact product for every `q` below 2^31, and sums need no reduction in 11 levels. The
  cost is a dependence on hardware FMA.
- **Auto-vectorized loops, not the Vector API.** A site releases once in 20 minutes, so its first release runs cold, and
  cold Vector API code is slow. Each NTT row is its own array, because C2 in JDK 25 does not vectorize a loop that writes
  one array and reads another of the same type at a different offset. No Vector API version was built for comparison.
- **A tensor fingerprint.** Its coefficients are 5 x (2048 + blocks) residues instead of 5 for each value. A form then misses with
  probability `2 / q` instead of `1 / q`, and five forms are needed to pass 2^-60 at the smallest modulus.

## Measurements

A throwaway driver, not kept, ran 25 releases of 4M values in memory (`sigma` 22,230, 25-bit `q`) with `java -Xms1g`, timed each
step in thread CPU time, and checked the unmasked and unpacked values. Hardware: a shared 32-vCPU AMD EPYC with AVX-512,
Temurin 25. Other builds ran at the same time, and unchanged code varied by a factor of 1.6, so small differences mean little.

Each variant changes the first version alone. Times are in ms: the fastest of iterations 11 to 25, in each of three JVMs.

| Variant | One `Mask.apply` | Kept |
| --- | --- | --- |
| First version: groups of 256 blocks, transposed one lane at a time | 31.4, 32.3, 31.5 | |
| Transpose 8 lanes (one cache line) at a time | 29.1, 21.9, 23.8 | yes |
| Groups of 128 | 28.9, 24.2, 29.0 | yes: no slower, and 2 MiB of scratch instead of 4 |
| Groups of 512 | 32.4, 26.3, 24.1 | no |
| Round by adding 1.5 x 2^52 instead of `Math.rint` | 28.1, 25.2, 25.0 | no: within the noise |
| A branch in the residue sampler | 24.8, 24.6, 26.9 | no: within the noise, and unpredictable for large `q` |
| 16 KiB AES refills instead of 4 KiB | 35.9, 23.9, 31.4 | no: the first `remove` took 116 to 131 ms instead of 32 to 40 |
| Control: mask code unchanged, sampler changed | 27.1, 23.1, 23.3 | |
| Tiles and groups of 128 together | 24.2, 19.9, 25.2 | yes |

The control moves as much as any single variant, so none is proven by itself. Only the tiled variants went below 22 ms. In a later run, 1 KiB refills cut a JVM's first release
from 666, 628 and 615 ms to 509, 545 and 466 ms with no clear change when warm, so they were kept. The probable cause is that
more calls bring C2, and with it the AES-CTR intrinsic, in sooner.

A wrong guess: that the butterflies dominate. With the NTT deleted, the median `apply` was still 26 to 36 ms on the loaded
machine, against 38 with it; with the expansion of `a` deleted it was 24 to 26. Expansion and transposition are what to
work on next.

The chosen code, as the median of iterations 11 to 25 in three JVMs:

| Step | ms |
| --- | --- |
| Clip, round and noise | 27.9, 23.9, 27.4 |
| Mask | 21.3, 21.7, 21.7 |
| Fingerprint | 3.6, 3.6, 3.7 |
| Pack | 5.3, 5.4, 5.6 |
| Unmask | 19.8, 19.9, 20.3 |
| **A site's total** | **77.9, 74.5, 78.8** |
| The same in a JVM's first release | 628, 409, 417 |
| Unpack (aggregator) | 5.9, 6.0, 6.4 |
| Add (aggregator) | 3.9, 3.8, 4.0 |

The target is met on a warm JVM, but not in every run: during another busy period the same total was 110 to 131 ms.

## Planted bugs

The tests failed on each of six: no FMA error term, one key entry for all, no rejection in the residue sampler, a fingerprint
that ignores `firstBlock`, `q` accepted as a residue, and a Shamir polynomial one degree too low.
