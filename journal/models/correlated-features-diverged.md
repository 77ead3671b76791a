# The patient unit's optimizer diverged on correlated features

**Found by** a model tester, with 8 sites of 20,000 generated patients at epsilon 3 and 20 rounds. Half had a panel of 25 laboratory values, so those cells were empty together.

**Symptom.** The whole budget bought a model with AUC 0.492 (pooled 0.693) and a mean risk of 0.0045 (observed 0.028).

**Cause.** The step divides by the Hessian's diagonal, and is stable up to a relative curvature of 9.4. The panel's direction had 56. The first step saturated the predictions, and halving the rate came too late.

**Fix.** `SecantPreconditioner`, which only post-processes the totals:

- A trust radius bounds the sum of each weight's change times its feature's deviation. It starts at 0.5 and doubles up to 2, or up to 8 while the loss keeps its slope.
- If the difference of two gradients exceeds the noise and shows an overshoot at a curvature above 8, later steps are shortened along that difference. Other directions keep their rate.

**Versioning.** The roster key `wide_sums` selects the rule. 0.4.2 refuses such a roster, and without the key the state has the same bytes as before. A roster can add the key during training.

**Results** of `simulate`, as mean final AUC and the range of predicted/observed. The generated sets have 8 sites, 1 or 2 runs before and 3 after.

| Records | Before | After | Pooled AUC |
| --- | --- | --- | --- |
| Diabetes 130, 12 runs each | 0.6749 | 0.6755 | 0.6777 |
| The same with 47 columns; runs span 0.670 to 0.677 | 0.6738 | 0.6732 | 0.6811 |
| The same with 8 columns and 36 unequal sites | 0.6679 | 0.6679 | |
| Synthetic, 64 sites, 3 runs each | 0.7496 | 0.7503 | 0.7609 |
| Synthetic, 400 sites, 1 run each | 0.7679 | 0.7682 | |
| A panel of 25 | 0.487; 0.17 | 0.708; 1.04 to 1.07 | 0.709 |
| A panel of 150 | 0.457; 0.02 to 4.03 | 0.653; 0.98 to 1.23 | 0.661 |
| 4 panels of 12 | 0.701; 0.30 | 0.713; 1.05 to 1.06 | 0.713 |
| A panel of 50 in 2% of the patients | 0.534; 0.77 to 0.87 | 0.739; 1.05 to 1.12 | 0.741 |
| 16 correlated columns without empty cells | 0.616; 0.15 | 0.765; 1.13 to 1.17 | 0.762 |
| A panel of 25, with 400 patients a site | 0.656; 0.65 to 0.75 | 0.630; 0.94 to 1.06 | 0.671 |

The tester's federation of real processes now ends at AUC 0.692 and a ratio of 1.05.

**Cost.** The first steps are shorter. On synthetic records version 5 has 0.006 to 0.009 less AUC, and the final calibration slope is 1.07 to 1.08 instead of 1.00 to 1.03. In the last row, where
noise hides the direction, calibration improves but the AUC falls. The state's metadata grows by under 2 MB.

**Rejected.**

| Variant | Result |
| --- | --- |
| A radius that doubles up to 1,024, and a signal of 3 times the noise | With 2,000 patients a site, one of two runs ended at AUC 0.48. |
| Only features of variance above 0.01 | The bins of the 2% panel diverged: AUC 0.53 to 0.65. |
| Features of any variance | The bound slowed synthetic training: a slope of 1.28. |
| A first radius of 1 | A panel in 5% of the patients ended 0.38 off in log-odds, against 0.01. |
| A first radius of 0.25 | Version 5 had 0.03 less AUC on synthetic records. |

**What remains.** A roster without `wide_sums` keeps the old step. Two categories of a panel can also share a weight. If half of the records have them, their mean is 1, and `StatisticsQuery` estimates
a variance of 0 instead of 1. The iterate then oscillates, and the log-odds ended 0.28 off at dimension 4,000. This was seen only in a unit test, and no fix was tried: sites send no squares of categories.

**Tests.** `CorrelatedFeaturesTest`. Without the fix, its two panels end 5.7 and 19.9 off in log-odds. It also holds the hash of 0.4.2's state, and the expected failure for the shared weight.

`CorrelatedFeaturesTest.rosterWithoutWideSumsPredictsTheRisk` is the expected failure for the old step.

## The first radius left code lists half trained

A second model tester gave each patient 15 of 3,000 independent codes. The final calibration slope was 2.3, against 1.08 on 0.4.2. The AUC and the mean risk, by which the fix had been judged, hid that.
The sum of absolute deviations overstates the change for `n` independent features by `sqrt(n)`. The estimate now also uses the number of features in an average record, as that tester proposed.

The slope is then 1.09 and 1.14. The figures above precede this correction. After it, three runs each gave:

| Records | Final AUC | Predicted/observed | Slope |
| --- | --- | --- | --- |
| Diabetes 130 | 0.6743 | 0.93 to 0.94 | 1.18 |
| Synthetic, 64 sites | 0.7499 | 1.03 to 1.04 | 1.01 |
| Newly generated: a panel of 25 | 0.700 | 1.01 to 1.04 | 1.10 |
| 16 correlated columns | 0.734 | 1.06 to 1.11 | 1.05 |
| A panel of 150, with 5,000 patients a site | 0.628 | 1.16 to 1.41 | 0.99 |

The test is `trustRadiusDoesNotLeaveManyIndependentCodesUndertrained`. The hash of the unreleased step changed with it.

## The radius still undertrained wide tables

A third model tester used 250 independent numeric columns: the slope was 1.46, against 0.98 on 0.4.2. Every record has all those features, so the estimate again overstates the change.
While the loss keeps its slope, the radius now grows fourfold, up to 64, and only an overshoot lowers it. That slope is then 1.01. With 100 columns and 8 rounds it is 1.27, from 1.54, against 1.11 on 0.4.2.
Three runs each of ten other sets, eight of them correlated, showed no divergence. Diabetes 130 has an AUC of 0.6751, and the panel of 25 has 0.700. The test is `trustRadiusDoesNotLeaveAWideTableUndertrained`.
