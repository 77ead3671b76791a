# Calibrating the predicted risks

## Problem

With 36 unequal hospitals at epsilon 3, the mean predicted risk was about twice the observed, and at 1,400 sites three times at round 10. The obvious cause is that
training started from a probability of 0.5. The simulation showed a second: between runs the ratio ranged from 0.2 to 6. Numeric features are uncentred logarithms, so
noise of 0.33 in each weight moves the mean log-odds by about 1. A private starting intercept would repair only the first cause, so it was not built.

At 36 sites the whole budget measures one coordinate to 0.12 clip norms. On paper, tracking the intercept with a constant quarter of the budget while the features move
leaves a deviation of 0.16, and a fifth spent at the end on fixed features leaves 0.09. At 1,400 sites one round of 2,160 measures to 0.145, so tracking is cheap. But version 2 must
beat a constant, which needs weights of a useful size at once. One schedule covers both: track where it is cheap, and reserve the rounds that the last version needs.

## Method

Tuning used a throwaway prototype and then `SimulationMain`, on Diabetes splits 1 to 4, a random equal split for epsilon 8, and synthetic seeds 10 to 13. The figures in
[the manual](../../docs/reference/risk-calibration.md) come from other splits and seeds, after the constants were fixed. Below, "36" is 36 sites at epsilon 3 over 10 rounds, "wide" the same with 25
columns, and "48" is 48 sites at epsilon 8. Those figures are means of 16 to 256 runs, and the demo's of 8. Rows have different baselines.

| Change, by itself | Result | Kept |
| --- | --- | --- |
| Responses, filter, final phase and capped weight noise (not measured apart) | 36: calibrated in 11% to 94%, AUC 0.603 to 0.604. Wide: 3% to 70% at 20 rounds | Yes |
| Weight noise 0.2, 0.15, 0.1 | Wide, Brier criterion: 60%, 70%, 80% | 0.1 |
| Normalized updates | No change: every update was already clipped | No |
| Regularization 0.01, 0.03, 0.1 | 36: 0.604, 0.613, 0.616. At the noise of 48: 0.658, 0.657, 0.656 | As `12 / records` |
| `15 / records`, 30, 60 | 48: 0.6461, 0.6459, 0.6455, against 0.6464 for averaging | 12, to keep that AUC |
| Shrinking by the local z-score | Wide: 0.591 to 0.597 | Yes, weaker |
| Shrinking features with few local events | Demo +0.0025, 48 -0.002 | No |
| The garrote for the soft threshold | Demo 0.701 to 0.703, with the same sparsity | Yes |
| Threshold 0.5 | Demo +0.0025, 36 +0.002 | No: 62% of the weights would be nonzero, which ends the compact download |
| A logistic prior in the filter | 36: 248 of 256 against 252 | No |
| Final phase of at most a third, a half | 36: 56 of 64, 124 of 128; AUC 0.628, 0.624 | A half |
| Search cost pi / 2, 2.5 | 36 at 5 rounds: 104, 120 of 128 | 3 |
| Share 0.4 then 0.6, or 0.8 twice with the unused norm weighted | Version 2 at the noise of 1,400 sites: 30 of 32, 128 of 128 | 0.8 |

Averaging the iterates was not tried: it needs a second vector in each version's state.

## Wrong guesses

- That linearization predicts how many rounds the final phase needs. Far from the answer the responses saturate, and the search takes about twice as long.
- That learning the numeric columns' means would help on Diabetes. With it, the first product version passed in 88% of runs and the prototype in 97%, on other splits. It stayed for columns
  such as age, whose effect on the mean accumulates in one direction. That gain is reasoned and unit-tested, not measured against a filter without it.
- That a zero response is harmless. A test whose trainers ignored the query kept the prior's intercept, and a failed site sends zero too. The step now
  discounts a significant failure count. At 36 sites one round's count is too noisy for that, and only the pause on accumulated failures helps.

## Choices

The query travels in the model, because sites train before they have the spec, and refused rounds make the round number useless as a schedule. The mechanism version is in the
optimizer state, so a run keeps its step across upgrades and `republish`. A format-1 run is not converted: its sum was accumulated for another rate.

## Review: rare outcomes and large numbers

`expected` versions were calibrated 32 times in 45 at an outcome rate of 1.6%, and 9 in 15 with a column near 250,000. Rules were compared on splits 1 and 2, with 120 runs a case of 5, 10 and
20 rounds. Each cell is calibrated / `expected` versions.

| Further condition | Unchanged records | 1.6% | 250,000 |
| --- | --- | --- | --- |
| None | 179 / 180 | 162 / 177 | 110 / 122 |
| The last response is within 2 noise deviations of 0 | 150 / 150 | 146 / 155 | 49 / 52 |
| The responses' moving average (decay 0.75) is within 1.5 | 145 / 145 | 122 / 124 | 42 / 45 |
| Deviation at most 0.1, if the intercept is below -2.8 or a numeric mean above 2 (kept) | 178 / 179 | 1 / 1 | 73 / 76 |
| The same, waived if the moving average passes | 178 / 179 | 122 / 124 | 86 / 91 |
| None, on new splits 201 and 202, 100 runs | 188 / 192 | 167 / 189 | 100 / 112 |
| The kept rule, on those | 188 / 192 | 1 / 2 | 59 / 63 |

The guess that residuals would identify the wrong runs was mostly wrong: they also reject a fifth of the ordinary ones. The kept rule needs no new state. Its cost is that a rare outcome
at 36 sites is almost never `expected`, although most such last versions are calibrated. The waiver would recover most of them.

Upgraded runs are marked `uncalibrated` instead of converted. A format-1 roster does not say whether sites run the built-in trainer, and another trainer's coordinate 0 is no response.

At 4,000,000 values, the step took 9 to 18 ms of thread CPU time against 7 to 16 ms for averaging (33 alternating warm steps in 3 JVMs, in memory, on a loaded 32-core machine).

## Misses

At epsilon 8 the example's AUC is 0.0004 lower, and no setting tried gained clearly there. The filter keeps a Gaussian after each round, so an extreme noise draw can leave it confident and wrong:
one tuning run was `expected` at 0.29 times the observed rate. The assessment is too pessimistic just below its limit: 24 sites get a
warning and were calibrated in 15 of 16 runs.

## Withdrawing "expected"

The label was a forecast, validated on splits of one data set against a criterion without a slope. An outside check found it false where large hospitals have the sicker
patients (0.64 to 0.82 of the observed rate) and where the signal is strong (slope 3.4 to 4.6). Neither shows in public parameters, so no other limit would help.
New versions reuse `uncalibrated` instead of a new word, because released readers already warn of it. The label is in the weights' metadata, which audits reproduce, so the
spec's mechanism number selects it.
