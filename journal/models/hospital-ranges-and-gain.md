# The hospital unit learns numbers' ranges, and calibrates every version

This replaces the [slope search](hospital-slope.md).

## Problem

The hospital unit encoded a number by its logarithm and half-octave bin, so sodium and pH were barely learned: an AUC of 0.59 to 0.61 for 0.72, with any number of sites. Its slope was corrected only in the
last rounds of a long plan. Before them it was 1.2 to 15, often in versions that were not labelled `unreliable`.

## What the noise allows

A coordinate of a round's mean update has noise of `s` clip norms. Call `E = rounds / s^2` the run's *signal energy*: the sum of squared z-scores that all of the budget can buy. It does not depend on the
number of rounds. A Gaussian channel carries at most `E / 2` nats, with or without feedback. At epsilon 3 and the default floor:

| Sites | 8 | 24 | 48 | 96 | 192 | 1,400 |
| --- | --- | --- | --- | --- | --- | --- |
| `E` | 5 | 31 | 125 | 490 | 2,000 | 110,000 |
| At most, nats | 2.6 | 16 | 62 | 250 | 1,000 | 54,000 |

What `vitals` needs, as an estimate: its five strong columns each need their range (about 6 nats under our prior for a measurement, 3 for the count) and their weight to 20% (2 nats with the sign). The intercept to 0.1 takes 2.7 nats, and the slope to 15% takes 1.7.
That is about 41 nats, two thirds of the capacity of 48 sites, where codes of this length reach under half. And an AUC within 0.01 needs more than the ranges: with standardized columns, which need almost none, 48 sites reach 0.685 to 0.690.
**So 0.72 is out of reach at 48 sites, and nothing is learnable at 8.** The capacity bound proves the latter, and only suggests the former.

Early versions have a fraction of `E`: version 5 of 20 at 48 sites has 16 nats for all weights and both calibration parameters.

## Options

| Option | Verdict |
| --- | --- |
| The patient unit's histograms and Newton step, with one vector for each hospital | On paper: a hospital's mean histogram of 7 columns has a squared norm of about 30, so a node with a fifth of the mass reaches 4 deviations at `E` = 12,000. The Hessian needs more. Only 1,400 sites could pay. |
| Keep the logarithm, and learn each column's scale and one global offset | On paper 21 nats instead of 41. But pH has a weight of -56 on a mean of 2.1, so every version before the offset converges is absurd, and so is a placeholder of 0. |
| Declared ranges | Free, but no default. Standardizing before the export has the same effect. |
| **Send each column's weight as a pulse at the position of its range** | Chosen. The weight and the range share the same energy, as in pulse-position modulation. The server's matched filter gives knots, and the patient unit's `NumberBasis` gives the curve. |
| A slope search in dedicated rounds | A round's answer is one bit, whatever its energy. Replaced by a small share of every round, and by final rounds that ask both questions. |

The running sum and its shrinkage stay. Sites train the weights *without* the gain: with it, the sum would stop growing once the model fits, while its noise grew on.

## What each part gains

A throwaway driver ran the product's trainer and step with Gaussian noise, on the tables of `model_quality.py` with 400,000 rows, for 6 to 24 seeds. More than 48 sites are copies of 48 unless stated. A run *passes* with a slope
of 0.8 to 1.25 and a mean risk within 15%.

| Change | Before | After |
| --- | --- | --- |
| Ranges and curves, `vitals` at 48, 96 and 192 sites | 0.593 at 48 | 0.61 to 0.63, 0.718, 0.720 |
| The same, `u_shaped` at 48 and 192 sites | 0.589, 0.600 | 0.619, 0.706 |
| The same, Diabetes 130 at 48, 96 and 192 sites | 0.632, 0.645, 0.656 | 0.631, 0.649, 0.659 |
| Remembering a range that was found, `vitals` at 192 sites | 4 of 8 pass | 15 of 16 |
| A gain in every round: slope of version 10 of 20 at 192 sites, Diabetes 130 and `nearly_separable` | 1.13 to 1.24; 3.4 to 3.7 | 0.76 to 1.23; 0.92 to 1.15 |
| Centering the site's step, `rare_outcome` at 48 sites | Mean risk 0.09 to 1.25 of the rate | 0.51 to 1.14; it costs 0.02 of AUC |
| A last round for the intercept alone, with the gain's drift: `rare_outcome` at 200 distinct sites | 0.66 to 1.01 | 0.86 to 0.92 |

docs/reference/risk-calibration.md has the final results, from the real `simulate`.

## What failed

- Without a memory of ranges, pH vanished from the model in round 5 at 192 sites. Once a weight is right, sites stop sending it, and its sum is only a few deviations high.
- Correcting the intercept for a curve's change over its *new* range moved it by up to 0.9 whenever a weak column jumped to a false range. It is now corrected only between similar ranges.
- A gain that follows a random walk reached 8.7 on Diabetes 130, where 1.2 was right, on noise alone. It now reverts to its prior.
- Tracking both parameters at 48 sites with 20% of each round was worse than with 6% and more final rounds: the features move them faster than they can be measured.
- The last version at 48 sites is *less* exactly calibrated than with the slope search, which had slopes of 0.91 to 1.07 on Diabetes 130, and 0.85 to 1.12 on `nearly_separable`. The curves move the intercept more, and
  a Gaussian filter needs more rounds than a grid to reach a gain of 10. Most such versions are labelled `unreliable`.
- With the prior gain of 2.3, version 2 of 1,400 sites and 2,160 rounds had a slope of 0.37, since its weights are long from the start. The first gain and its variance now fall with the weights' length, and
  a long plan's first rounds have larger shares. That gave 0.86 to 1.24. The figures in the table above predate this and other changes of constants.

At 48 sites, 6 to 14 of 18 to 24 runs of `rare_outcome` passed under each of the last settings tried, with slopes of up to 3. Nearly all were labelled `unreliable`.

A weak column can lock on a range that is one deviation off. A constant pulse from every column would prevent that where the noise is low; it was not tried.
