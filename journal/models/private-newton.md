# Private Newton steps for the patient unit

## Problem

At default settings, 0.4.3 reached an AUC of 0.62 on sodium, pH and temperature, where scikit-learn reaches 0.722: `log(1 + x)` in half-octave bins cannot tell 128 from 140.
On 24 correlated panels its calibration slope was 0.31 to 0.49, because the server guessed the curvature from variances and secants. Its "pooled" baseline shared the
encoding, and so hid the first fault.

## What each part gains

Measured in a NumPy prototype with simulated noise, by removing one part:

| Part removed | Effect |
| --- | --- |
| Mantissa bits in the histogram | `vitals`: AUC 0.704 for 0.722 |
| Degrees above 1 | `u_shaped`: 0.626 for 0.709 |
| Shrinkage by noise | `many_panels --rows 20000`: 0.657 for 0.699, slope 0.50 |
| The fitted prior | `rare_outcome`: slope 1.41 |
| The Hessian's block | `vitals`: slope 1.26 |

The port met every required figure on its first run. docs/reference/patient-unit.md has the results.

## Decisions of the port

| Question | Choice | Rejected |
| --- | --- | --- |
| Where a number's curve lives | Weights at knots, in a reserved range. `predict`, `finetune` and `recalibrate` then need no new code. | Curves in the metadata, which fine-tuning could not adapt. Hashed knots: 192 columns and 1,000 frequent codes would give about one collision. |
| What a site stores | Raw numbers, and codes under the old hash. One snapshot serves every model, old ones included. | Encoding the records again for each model |
| The round's range | The 31-bit query in every round, which only projects. | The 20-bit query, which clamps each value. At 1,400 sites its limit is about 11 clip norms, and a site of 400,000 has a sampling deviation of 60. Scaling features down would break the block's equal noise. **The cost is about 3.6 bytes a value up, and at 1,400 sites 17 times the needed noise.** A rotation should remove both. |
| When to evaluate | In every round, since held-out patients add nothing else. Only the last round keeps its weights. | Separate rounds, whose schedule could miss the final model after two refusals. |
| The eigensolver | Householder and QL, in 100 lines | A library, since a later version may change a bit and so fail every audit. |
| A running 0.4.3 federation | Moves to the new mechanism, from its model's weights projected on the new features. | Keeping the old site code. It would also have kept rosters without `wide_sums`. |

## What failed

A nearly separable table (AUC 0.99) ends with a slope of 1.5: the mean of old totals lags behind weights that keep growing. Restarting the means after a step that is far above
one round's noise gave 1.26 in the prototype, at thresholds of 1 and 4. At 1 it cost Diabetes 130 0.007 of AUC, and at 4 nothing on six tables.
**In the product, at 16, the step oscillated:** the error in log-odds rose from under 0.1 to 4.4 on a rare panel, and to 0.65 on a heavy tail. The means are also the damping.
It was reverted. A line search on the summed loss might give both.

I expected a site of 2,000,000 patients to fit the range, since a gradient is small near the optimum. The Hessian is not: with one category its norm is 586,000.

The hospital unit has [its own step](hospital-ranges-and-gain.md), with the same curves.

## The separable table, and Diabetes 130

The guess above was half of the cause. The other half was the floor under each curvature, half of what the histograms suggest. A separable table's true curvature is below that, so the floor acted as a large ridge on the
one direction that had to grow. Measured with the product's trainer and step and Gaussian noise, on 4 to 8 seeds:

| Change | `nearly_separable`, slope | Diabetes 130, mean AUC |
| --- | --- | --- |
| None | 1.50 | 0.6756 |
| The floor is at most 3 noise deviations above the measured curvature | 1.29 | 0.6757 |
| And while the total curvature drifts by over 3%, the means count as 2 steps. Unlike a restart, that is never less damped than an ordinary third step. | 1.04 | |
| And a Cauchy prior instead of a Student prior with 3 degrees of freedom | | 0.6765 |
| And rounds weighted by the root of their number, since drift now has its own rule | 1.03 to 1.08 | 0.6764, against 0.6754 on the same 4 seeds |

Five other tables changed by under 0.0003, and `many_panels --rows 20000` from 0.700 to 0.699 with a slope of 1.09 instead of 1.15. These constants were chosen on Diabetes 130's held-out records.
A clip norm of 0.7 times the present one gained 0.0009, but lowered the mean risk to 0.88 of the rate. Other whitening, degree scales and fewer histogram rounds gained nothing.
