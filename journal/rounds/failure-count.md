# Detecting failed trainers

When every trainer crashed, each round was still saved, and the whole budget went to noise. A site may not report a failure, since a crafted
model can make it depend on one patient. It now puts its unused clip norm in a reserved coordinate.

Padding alone could not hold that coordinate: a dimension that fills its last block has none. Such a release grows by a block, so the spec names its mechanism.

## The test

`python3 experiments/failure_count.py` gives the failing rounds until the pause, as the median (95th percentile) of 2,000 runs. The first three
tests bound false alarms by 1e-4 for a budget.

| Sites, epsilon, rounds; failing, from round | Each round alone | Shiryaev-Roberts, uniform prior | Half the prior on round 1 (chosen) | The same at 1e-2 |
| --- | --- | --- | --- | --- |
| 36, 8, 10; all, 1 | 1 (2) | 1 (2) | 1 (2) | 1 (1) |
| 36, 8, 10; half, 1 | never | 4 (7) | 4 (7) | 2 (5) |
| 36, 3, 100; all, 1 | never | 45 (78) | 37 (69) | 21 (45) |
| 36, 3, 100; all, 21 | never | 43 (76) | 45 (79) | 28 (54) |
| 8, 8, 10; all, 1 | never | 10 (never) | 9 (never) | 6 (never) |
| 1,400, 3, 2,160; all, 501 | 1 (3) | 1 (2) | 1 (2) | 1 (2) |
| 1,400, 3, 2,160; half, 501 | 465 (never) | 5 (8) | 5 (8) | 4 (7) |
| 1,400, 3, 2,160; a fifth, 501 | never | 60 (100) | 63 (104) | 45 (80) |

The uniform prior was built first, and was slower at 36 sites and epsilon 3 than guessed. A misconfiguration fails from the first round, so that round now has half
the prior. A bound of 1e-2 is faster, but could pause one healthy federation in a hundred.

No test helps much in a small federation. Over a whole budget, all `n` sites failing is `sqrt(n h rho / 2)` deviations: 8.4 for 36 sites at epsilon 3, and 2.3 for 8.

## On a running federation

One run each through `init` and `up`, with 36 sites and epsilon 8 over 10 rounds.

| Change during training | Result |
| --- | --- |
| The label column is renamed everywhere | Every site kept its last valid records, and `ledger` says so. |
| Every trainer crashes | The count was 45 +/- 6, and training paused after that one round, with 70% of `rho` left. |
| A new layout is published | Every site declined, and spent nothing more. |
