# A warm start forgot its model

A task with `--from` and a small share could end worse than it began. [tasks.md](tasks.md) blamed the lost precision, and expected that the Hessian must be carried over.
The cause was simpler: the Newton step's prior was centered on zero, so under heavy noise it shrank the adopted weights away. It is now centered on them. Its scales were already
fitted to the totals, so they now measure the distance from the initial model, and no precision has to be stored. A run from zeros is unchanged.

The table has the mean held-out AUC of three seeds on Diabetes 130. A script ran the product's trainer and step on the pooled records, with Gaussian noise for 48 sites at epsilon 3, and a dimension
of 340,000. The base is `c4378933`. `main` has 30% of the cap and scores 0.671, and each month has 2.5% in 4 rounds.

| Prior | Month 1 | Month 6 | Month 24 | Worst month | Gains `number_inpatient` | Gains the discharge code | Another label, 10% | 30% after a poor model |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| On zero | 0.664 | 0.660 | 0.663 | 0.648 | 0.668 | 0.665 | 0.661 | 0.673 |
| **On the model** | 0.671 | 0.672 | 0.669 | 0.667 | 0.672 | 0.665 | 0.659 | 0.673 |
| With a tenth of the initial variance | 0.672 | 0.673 | 0.670 | 0.669 | 0.672 | 0.660 | 0.659 | 0.673 |
| With a hundredth | 0.672 | 0.672 | 0.670 | 0.669 | 0.672 | 0.656 | 0.669 | 0.672 |

A tighter prior holds the model slightly better, but learns a new categorical column more slowly. The records were the same in every month, so drift was not tested.
Noise still accumulates: the worst month is 0.004 below `main`.
