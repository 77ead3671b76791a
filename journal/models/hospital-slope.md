# The hospital unit's calibration slope

The slope search was [replaced](hospital-ranges-and-gain.md) before any release.

## Problem

At 48 sites, epsilon 3 and 20 rounds, the last version's slope was 1.3 to 10: high risks were understated, and low ones overstated.

The cause is `FeatureProgress.MAX_WEIGHT_NOISE`. A round's mean update has about 0.4 clip norms of noise in each coordinate, so the sum of 20 has 1.8. The rate is lowered until that is 0.1 in
a weight, which leaves the whole weight vector a norm of about 1.1 at most, whatever the signal. The local step shrinks a rare feature further. The right factor depends on the signal and on the features'
frequencies, and the server knows neither. A higher limit is no fix: [risk-calibration.md](risk-calibration.md) measured worse Brier scores with it on wide tables.

## Decision

Measure the factor. It is one number, and a round whose whole clip norm answers one question gives about one bit at this noise. Sites answer whether their own slope exceeds a candidate, and the
server bisects on a grid posterior. A Gaussian filter, like the intercept's, cannot reach a slope of 9 from saturated answers in 4 rounds, since each moves it by under one deviation (on paper).
The gain then shifts the mean log-odds by an unknown amount, so 4 more rounds estimate the intercept. The spec's mechanism is 7. The training copy carries the candidate in the fields of the intercept's query.

## Results

`simulate` with 48 sites, 20 rounds and dimension 65,536. The generated tables have 400,000 rows (`model_quality.py --unit hospital`), and Diabetes is `split_unequal.py --seed 101 --sites 48`.
Each cell is before, then after. The constants are the first that were tried, and were not tuned.

| Table | Runs | Slope | Predicted / observed | Mean AUC |
| --- | --- | --- | --- | --- |
| `control` | 8, 5 | 1.28 to 1.75, 0.94 to 1.00 | 0.89 to 1.12, 0.93 to 1.08 | 0.666, 0.664 |
| `vitals_standardized` | 8, 5 | 1.42 to 2.53, 0.88 to 1.07 | 0.88 to 1.18, 0.86 to 1.03 | 0.696, 0.681 |
| `rare_outcome` | 8, 5 | 5.81 to 10.10, 0.82 to 1.73 | 0.80 to 1.11, 0.81 to 1.05 | 0.770, 0.763 |
| Diabetes 130 | 8, 8 | 1.23 to 1.91, 0.96 to 1.21 | 0.93 to 1.06, 0.90 to 1.07 | 0.634, 0.632 |

The cost is AUC, since only 12 rounds train the features. Afterwards only, with 100,000 rows: `heavy_tails` had slopes of 0.95 to 1.04 in 3 runs, and `nearly_separable` 0.89 in one, at a ratio of 1.16.

## Misses

- `rare_outcome` is still outside 0.8 to 1.25 in 3 of 5 runs. Four bits do not locate a slope of 7 to within 20%.
- Earlier versions, and plans that are too short or too noisy, keep the shrinkage. Their readers are warned, as before.
- `vitals` in clinical units has an AUC of 0.60 to 0.62 against 0.723, with slopes of 1.14 to 1.26. The patient unit's knots come from histograms, and a hospital can contribute only one vector of norm 1 to those.
  Locating the centre and the spread of 6 columns by bisection would take more bits than a plan of 20 rounds has. Declared ranges would need no budget, and are the next step.
- Sending the slope's and the intercept's answers in one round, or beside the features, was not tried.
