# Two bytes a value

Status: the product quantizes every release, and [docs/design/quantization.md](../../docs/design/quantization.md) has the proof. The hospital unit's rotation stays
in `experiments` (`org.nareva.experiments.twobyte`); the patient unit has [its own](rotation-and-size-classes.md).

## Problem

With the parameters of `workloads/main.json`, a value took 25 bits, and nearly all of them held noise: `sigma` is 22,230.
The grid is that fine because rounding an update adds about `sqrt(d) / 2` to its norm, and so to the sensitivity. Masking
needs only `sigma >= 8`.

## Options

| Option | Verdict |
| --- | --- |
| A coarse grid in the present order: round, then add noise | Not built. At `sigma` 8 the clip norm is 1.5 units, and the rounding error's norm is 1,000. |
| A new sampler, centered on the unrounded value | Not built. It needs a table for each fraction, a new error bound, and an accountant for real shifts. |
| The present release, then rounded to multiples of a step `K` | Built. The noise is centered on a value that the coarse grid never rounded. The sampler, the integer norm check and the accountant stay as they are. |

In the prototype, `K` was the largest odd integer with `sigma / K >= 8`. A site sends `round(release / K)`, masked with a smaller modulus.
It may first rotate its update: public random signs, then a Walsh-Hadamard transform of each segment of `n` values.

## The prototype

`experiments/run org.nareva.experiments.twobyte.Comparison EPSILON ROUNDS` runs 1,400 sites (floor 934) with 4,000,000 values
in memory: release, mask, pack, unpack, add, unmask. Every site puts its whole norm in one coordinate, the worst case for
overflow. Errors are per coordinate of the total, in clip norms. CPU is thread time to release, mask and pack, from one run
with 8 threads on a shared, loaded 32-vCPU AMD EPYC, so only large differences count. The rows with `K` = 1 are the
product of that time, which the command no longer runs.

| Budget | Scheme | `K` | `q` | Bytes a value | CPU, ms | RMS error | Largest value over `q / 2` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Epsilon 3, 2,160 rounds (`main.json`) | Fine | 1 | 31,776,769 | 3.126 | 45 | 202.9 | 0.40 |
| | Coarse | 2,777 | 12,289 | 1.751 | 39 | 203.1 | 0.37 |
| | Coarse, rotated, `n` = 16,384 | 2,779 | 12,289 | 1.756 | 90 | 203.2 | 0.25 |
| Epsilon 8, 5 rounds | Fine | 1 | 12,214,273 | 3.001 | 44 | 4.102 | 0.94 |
| | Coarse | 55 | 249,857 | 2.251 | 43 | 4.105 | 0.84 |
| | Coarse, rotated, `n` = 16,384 | 55 | 40,961 | 2.007 | 85 | 4.107 | 0.10 |

The coarse grid adds a variance of 1/12 to 64, or 0.07% to the error. 12,289 is the smallest modulus that the ring allows.

A wrong guess: that the rotation is what makes 2 bytes possible. With a long budget the noise dwarfs even the worst signal, and
`main.json` reaches 14 bits without it. It matters only for a generous budget. Its scalar code doubles a site's CPU time, and
was not optimized.

## The proof

The prototype's argument conditioned on the fine total and summed over the dual of an `(h - 1)`-dimensional lattice, of which it
kept only the leading term. Adding one site at a time needs only one-dimensional Poisson sums, with explicit constants. It also
covers `K = 1`, and so replaces a term of Kairouz, Liu and Steinke that the accountant had omitted.

The masking's error looked like the hard part: a rounded Gaussian with a data-dependent center. But the fine noise splits as
`f + K g`, and `K g` passes through the rounding unchanged. That leaves a centered, independent error of scale 8.

| Lower bound on `sigma / K` | Result |
| --- | --- |
| 8, as in the prototype | Nothing is left for `f`, so the split fails. |
| 8.5 | Chosen. The split is within 2^-196, far below the sampler's error. |
| 9 | `main.json` needs 8.59 for 14 bits. The next modulus has 16. |

The product takes the smallest modulus that this bound allows, and then the smallest step for it. A smaller roster keeps far more
noise: `sigma / K` is about 41 for `tenth.json`.

Another wrong guess: that quantization newly requires a hospital's own noise to stay secret. With known noise the payload is
`a s + y` at any `K`, and linear algebra tests a guess of `y`.

## The review

A model that wrote neither the proof nor the code re-derived each lemma, checked them in 700-bit arithmetic, and ran the code
against its own reference. It found no false lemma, but rejected two drafts for what they assumed and claimed. The third passed.

| Finding | Answer |
| --- | --- |
| The masking assumption let the simulator depend on the data, which made it vacuous. It also did not compose when an aggregator interleaves specs. | Replaced by plain ring-LWE and an explicit simulator for the whole history. |
| "The same assumption as before" was an overclaim. | The page now states the smaller margin. |
| The reduction needs a list that is independent of the payloads, and a site or the network can break that too. | An explicit assumption, and a limit in the threat model. The gap had always existed, unnoticed, with `K = 1`. |
| The list of a spec that is never unmasked was undefined. | Defined. |

## Gain and cost in the product

This change alone. `bin/nareva bench workloads/tenth.json` ran alternately before and after it, three times each, on an idle
32-vCPU AMD EPYC with data on disk. All six runs passed the checker and included every eligible site. This roster had 21 bits a value.

| Figure | Before | After |
| --- | --- | --- |
| Upload, bytes a value on the link | 2.637 | 1.759 |
| Worst `round_s` | 19.5, 14.6, 14.5 | 11.9, 12.0, 12.6 |
| Regional CPU, s | 248, 205, 207 | 170, 168, 187 |
| Site CPU, s | 189, 172, 165 | 152, 150, 168 |
| National CPU, s | 46, 40, 40 | 37, 37, 41 |

The virtual machine's host was contended during the first run before and the last run after.

The next two rows are from a shared machine under heavy load. The CPU figure is the median thread time of iterations 31 to 60 in a
throwaway driver, for 4,000,000 values and the parameters of `main.json`.

| Cost | Before | After |
| --- | --- | --- |
| `Release.create`, ms | 14.9, 14.9, 19.2 | 17.1, 22.6, 24.2 |
| Last AUC of `bin/nareva demo`, with new noise in each run | 0.7128, 0.7146, 0.7127 | 0.7122, 0.7111 |

A third demo with quantization failed its expectation of 5 versions. With a load average near 200, a region counted only 7 of its 10
sites as able to deliver, and round 1 was refused before any upload. Its 4 versions reached 0.7111.

Three margins shrink at the parameters of `main.json`. The fingerprint misses an accident with probability 2^-62 instead of
2^-119; its five forms were chosen for this modulus, and stay. The primal lattice attack's extrapolated block size falls from 4,537
to 2,303. A side channel that shows the sampler's buckets and signs would determine 95% of the quantized noise values.

## Why the rotation is not in the product

It saves at most 2 bits in the cases above, and none at the default budget, for twice the CPU time. With rotation, a coordinate of the
signal is a sum of independent signs, with variance proxy at most `(M B / K)^2 / n`, which adds to that of the noise. That bound needs signs that are
independent of the updates, and has had no review. The aggregate, the audit and the checker would also work in rotated units.
