# A site's release, segment by segment

## Problem

A site held the model, the update, the rounded update, the noise and the expanded mask as arrays: about 40 bytes a value, on one core. At 110M values that is over 4 GB. A contribution to `region.json` cost 222 ms.

## Format

| Option | Verdict |
| --- | --- |
| A Merkle tree over segments | Not built. Blocks already pack and fingerprint independently, and one SHA-256 runs in order behind the workers. |
| Today's single mask stream | Rejected words shift all later ones, so a segment's start needs a serial scan. Only stored rounds pay that, behind the same API. |
| A stream for each segment of 2^20 values | Chosen. It is the only change of bytes, and segment 0 keeps its own. |

## Where the rounded update lives

The exact norm check can require a second rounding, so it must precede the build, whose time may not depend on records.

| Option | Verdict |
| --- | --- |
| Native memory | Not built. It bounds the heap, but takes 4 GB at 1,000,000,000 values. |
| A second file | Not built. Every release of every size would write and read 4 more bytes a value. |
| Round again from the trainer's result, with the same random bits | Chosen. It costs about 3 ms for 4M values. The build checks each segment's norm again. |

An own trainer's output needs two passes, so it goes to an unnamed file, which is allocated before the command starts. A failure reads the model through a new channel: the interrupt that ends a trainer can close the first, and a decline would show the failure.
The secrets' HMAC now covers a secret fingerprint of the update, not its 4 bytes a value. The payload is hashed once, as stored, not twice; a transient fault in that hash now wastes the release.

## Kernels

One process that builds releases of 4M values, on a loaded Xeon with AVX-512. Each row is the last three means of 10 releases. Load moves these by a fifth, so the shares are from `perf`.

| Step | CPU ms a release | Share of each part, before and after |
| --- | --- | --- |
| Segments, with the old kernels | 117 to 123 | |
| Keystream words by SIMD instead of `copyMemory`, noise and quantizer fused, fingerprint in doubles | 90 to 98 | Copies 5.6% to 2.5%; adding and quantizing 4.1% to 1.2%; fingerprint 10.2% to 8.2% |
| Alias table by gather, SIMD rounding, conversion fused into the NTT, one modulus switch instead of two | 78 to 87 | Sampler 5.8% to 4.3%; rounding 3.8% to 2.8% |
| The fingerprint on pairs of blocks | 59 to 65, under less load | 9.5% to 7.1% |

A table of floats, to fit the L1 cache, made the fingerprint no faster. AES and SHA-256 are now the largest part, at a fifth.

## Cold code on all cores

The first round of 55M values took 10 s from seal to version, and later ones 2 s. In a new JVM with 100M values to unpack, fingerprint and unmask, in CPU seconds:

| Before the parallel pass | Warm-up | First pass | Second pass |
| --- | --- | --- | --- |
| Nothing | | 49.9 | 1.1 |
| Compile thresholds at 2%; blocking compilation; both | | 34.4; 43.5; 44.6 | 3.4; 1.4; 2.2 |
| 4M values on one thread | 2.9 | 2.1 | 0.8 |

So `SlowStart` runs the first 4 segments of each kind of task one at a time, in every role.

## Results

At `9b3e94c6`, against `af6766a8`, alternately on an idle 32-core EPYC:

| Figure | Before | After |
| --- | --- | --- |
| `region.json`, site CPU for each of 320 releases | 250, 223, 220 ms | 185, 200, 190 ms, which **misses** 120 |
| The process of 8 sites at 110M values, peak memory | | 620, 646 MiB |

On the loaded Xeon, with a heap of 242 MiB: an own trainer of 110M values in 200 tensors, whose command copies a file, took 1.7 s up to the rounded update and 0.3 to 0.4 s to build, at 377 MiB resident. A release of 1,000,000,000 generated values took 2 s and 19 CPU seconds when warm.

What remains of a contribution to `region.json`, in ms on the Xeon: the passes over segments 75, compilers 18, decoding and checking the model 15, network and control 26, keys, hash and files 16, collections 5, the trainer 3.
`QuantizedCopy.decodeChunk` alone takes 8, with a branch for each code.

## The whole round

At `79165351` on the same EPYC, with dense models. The 110M workload has 8 sites, unlimited links and `period_s` 20.

| Run | Rounds, s | From the seal to a reader, s |
| --- | --- | --- |
| 110M values, the machine's first large run | 13.0, 10.7, 7.5 | 7.3, 3.8, 4.7 |
| 110M values, its second | 7.2, 6.7, 6.6 | 3.5, 3.9, 3.8 |
| `transformer-local.json`, once | 24.9, 19.0, 17.2 | 9.2, 4.2, 3.3 |

Each of three new machines was slower in its first large run; the cause was not established. In a warm round the releases are recorded at 1.8 s, of which the first 0.75 s is the schedule's.
Before sites started from their own copy of the initial model and applied deltas between rounds, `transformer-local.json` took 54, 40 and 33 s, of which the last download took 36, 23 and 16.
