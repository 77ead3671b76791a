# Two bytes a value

Status: a prototype in `experiments` (`org.nareva.experiments.twobyte`). The argument below has had no independent review,
so the product does not use it.

## Problem

With the parameters of `workloads/main.json`, a value takes 25 bits, and nearly all of them hold noise: `sigma` is 22,230.
The grid is that fine because rounding an update adds about `sqrt(d) / 2` to its norm, and so to the sensitivity. Masking
needs only `sigma >= 8`.

## Options

| Option | Verdict |
| --- | --- |
| A coarse grid in the present order: round, then add noise | Not built. At `sigma` 8 the clip norm is 1.5 units, and the rounding error's norm is 1,000. |
| A new sampler, centered on the unrounded value | Not built. It needs a table for each fraction, a new error bound, and an accountant for real shifts. |
| The present release, then rounded to multiples of a step `K` | Built. The noise is centered on a value that the coarse grid never rounded. The sampler, the integer norm check and the accountant stay as they are. |

`K` is the largest odd integer with `sigma / K >= 8`. A site sends `round(release / K)`, masked with a smaller modulus.
It may first rotate its update: public random signs, then a Walsh-Hadamard transform of each segment of `n` values.

## Measurements

`experiments/run org.nareva.experiments.twobyte.Comparison EPSILON ROUNDS` runs 1,400 sites (floor 934) with 4,000,000 values
in memory: release, mask, pack, unpack, add, unmask. Every site puts its whole norm in one coordinate, the worst case for
overflow. Errors are per coordinate of the total, in clip norms. CPU is thread time to release, mask and pack, from one run
with 8 threads on a shared, loaded 32-vCPU AMD EPYC, so only large differences count.

| Budget | Scheme | `K` | `q` | Bytes a value | CPU, ms | RMS error | Largest value over `q / 2` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Epsilon 3, 2,160 rounds (`main.json`) | Product | 1 | 31,776,769 | 3.126 | 45 | 202.9 | 0.40 |
| | Coarse | 2,777 | 12,289 | 1.751 | 39 | 203.1 | 0.37 |
| | Coarse, rotated, `n` = 16,384 | 2,779 | 12,289 | 1.756 | 90 | 203.2 | 0.25 |
| Epsilon 8, 5 rounds | Product | 1 | 12,214,273 | 3.001 | 44 | 4.102 | 0.94 |
| | Coarse | 55 | 249,857 | 2.251 | 43 | 4.105 | 0.84 |
| | Coarse, rotated, `n` = 16,384 | 55 | 40,961 | 2.007 | 85 | 4.107 | 0.10 |

The coarse grid adds a variance of 1/12 to 64, or 0.07% to the error. 12,289 is the smallest modulus that the ring allows.

A wrong guess: that the rotation is what makes 2 bytes possible. With a long budget the noise dwarfs even the worst signal, and
`main.json` reaches 14 bits without it. It matters only for a generous budget. Its scalar code doubles a site's CPU time, and
was not optimized.

## Privacy argument

Fix a coordinate and the `h` sites that keep their noise secret; the others' values are known and can be subtracted. Site `i`
has the fine release `w_i = y_i + e_i` and sends `(w_i - r_i) / K`, where `r_i` is `w_i` mod `K`, centered. The adversary learns

    T = (W - r_1 - ... - r_h) / K = round((W - r_1 - ... - r_(h-1)) / K),      W = w_1 + ... + w_h

The second form holds because `|r_h| < K / 2` and `T` is an integer. `W` is what the product reveals.

1. Given `W`, the vector `(e_1, ..., e_h)` is a discrete Gaussian on a coset of the lattice of integer vectors with sum zero.
2. By Poisson summation, a nontrivial character of `(r_1, ..., r_(h-1))` has a mean of about `exp(-2 pi^2 (sigma / K)^2 |m|^2)`,
   for a nonzero vector `m` of the dual lattice. The shortest have `|m|^2 = 1 - 1/h`, and there are `2 h` of them.
3. So, given `W`, these remainders are uniform up to a total variation of about `h exp(-2 pi^2 64 (1 - 1/h))`. For `h >= 7`
   the exponential is below 1e-470.
4. A simulator that sees only `W` draws uniform remainders and computes `T`. Hence `T` is a post-processing of the product's
   total, and the same `rho` holds. The distance in step 3, summed over coordinates and rounds, goes into delta.

The rotation is public and orthogonal, and comes before clipping and the integer norm check. It cannot affect privacy, nor can
its floating-point error. `CoarseSchemeTest` computes the exact distribution of `T` for two sites and two splits of one sum:
they agree within 1e-13 at `sigma / K = 8`, and differ by more than 0.1 at `sigma / K = 2/9`.

## Overflow argument

In coarse units, for `M` sites. By the simulation above, the total is the signal, plus noise, plus `M - 1` independent uniform
remainders, plus at most 1/2. Noise and remainders are sub-Gaussian with variance proxy `V = M ((sigma / K)^2 + 1/12)`.

- Without rotation the signal is at most `S = M B / K`, so `q / 2 > S + 12 sqrt(V) + 1/2`.
- With rotation, a coordinate of the signal is a sum of independent signs, with proxy at most `S^2 / n`. Fine rounding adds
  under `M / K`. So `q / 2 > 12 sqrt(V + S^2 / n) + M / K + 1/2`.

Either way a coordinate wraps with probability under `2 exp(-72)`. A wrap harms accuracy, not privacy. A test shows that the
rotated modulus does wrap when the rotation is left out.

## Open points

1. Steps 2 and 3 keep only the leading term of a sum over the dual lattice, and treat the fine lattice as continuous. A proof
   needs explicit constants. The result is zCDP with an additive delta, so the conversion to epsilon must be restated.
2. The ring-LWE error becomes a rounded Gaussian of width 8 with a data-dependent center, and the revealed total is a hint
   about it. The smaller modulus should help, but no lattice estimate was run for this case.
3. The guarantee for a hospital now also needs that hospital's own noise to stay secret. With it, `r_i` shows its update mod `K`.
4. The rotated bound needs signs that are independent of the updates. The prototype takes a seed; the product would use the
   spec's hash, which an aggregator can grind, though not 2^100 times.
5. The norm check must be restated in coarse units. With 1,400 sites an honest coordinate has a deviation of 300 against 3,548
   for a uniform residue, which is about the present margin. Other sizes were not examined.
6. The published integer aggregate, the audit and the history checker would all work in rotated, coarse units.
