# Privacy calibration

## Problem

Sites and aggregators must derive the same `sigma` and cost on any JVM, the planned rounds must fit the cap exactly, and
4M noise samples must take tens of milliseconds with no floating point in the sampler.

## Calibrating to the national total

In the design prototypes (not repeated here), 1,400 sites at epsilon 3 reached AUC 0.759 with noise calibrated to the national
total, and 0.718 when calibrated to any 8 sites, as it must be if regions see their sums. Nested masking makes the first sound.

## Exact arithmetic

`(2B)^2` is an integer plus `sqrt(4d)`. For an integer divisor, rounding the numerator up does not change the rounded-up
quotient, so one `BigInteger` square root gives the exact cost, and another the smallest `sigma` without a search. The grid is
rounded up to an integer to keep that form; this matters only above 4,194,304 values. The one transcendental step is the cap.
It bisects over the bit patterns of doubles, which needs no initial bracket or tolerance and ends in 63 steps.

`ceil(floor_fraction * checked_in)` is wrong in doubles: `0.07 * 100` exceeds 7. Subtracting 1e-9 first fixes it.

## Sampler

| Option | Result |
| --- | --- |
| Exact rejection from a discrete Laplace | 500 to 1,100 ms for 4M samples in the design prototype. It is the tests' reference. |
| One alias entry for each value | Not built. The table has 13 `sigma` entries: 289,000 for 1,400 sites and 3.2 million for 8. |
| A convolution of narrow Gaussians | Not built. It needs several lookups a sample, and a smoothing argument in the proof. |
| At most 4,096 buckets, a uniform offset and an exact rejection step | Chosen. 64 random bits a proposal, and a 16 KiB hot table for any `sigma`. |

A first release at a new `sigma`, which builds the table, took 18 to 24 ms for `sigma` 8, 22,000 and 3,000,000 in a cold JVM.

The method and its noise are described in [masking-scheme.md](masking-scheme.md). Times are in ms for `Release.create` on 4M values,
the fastest warm iteration in each of three JVMs.

| Variant | Time | Kept |
| --- | --- | --- |
| First version | 34.4, 38.1, 40.4 | |
| Control: the same code, while the mask changed | 30.7, 24.0, 35.5 | |
| Alias lookups in a separate loop | 35.6, 30.0, 32.0 | yes |
| 1,024 partial sums for the norm | 28.7, 38.0, 49.4 | yes |
| Four separate loops, to let two of them vectorize | 44.4, 33.1, 43.8 | no: longer, and no faster |
| Both kept changes | 24.2, 33.0, 28.9 and 35.4, 24.3, 22.9 | yes |

No single change is distinguishable from the noise of that machine; repeat the comparison on an idle one. Without the sampler
the step's median was 10 to 12 ms, so the sampler is most of it.

## Planted bugs

The tests failed on `<=` in the alias tie, a doubled zero, a rejection trial that always accepts, a relaxed norm check and a
cost rounded down. One bug survived: a trial that accepts with probability `1 - gamma` instead of `exp(-gamma)`. Histograms
cannot resolve that, and the test with a fixed bucket sat at 6 `sigma`, where `gamma^2 / 2` was inside its tolerance. The test
now sits at 12 `sigma` and fails on that bug.
