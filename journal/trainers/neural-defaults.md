# Training a network without tuning

**Problem.** With plain steps and tuning, a network of 4M weights was 0.022 below its pooled AUC of 0.679 on Diabetes 130 at epsilon 3, and its mean risk was 21% high. Those three figures are a model tester's, and were not measured again.

**Method.** Simulations of 20 rounds at epsilon 3, with Gaussian noise of 1.31 times the minimum, as the default floor gives. Constants were chosen on a *tuning split*: a quarter of the example's training patients is scored, and the rest and the
example's held-out patients train. A pooled logistic regression has 0.666 there, with a mean risk of 1.03 times the rate; on the example's split it has 0.683 and 0.94. The first simulation had its own clipping code and log-scaled numbers; the second called the package.
Neither is in the repository. Seeds differ by about 0.002, and a figure is one run unless stated.

## Each change

| Change, on the tuning split | Without | With |
| --- | --- | --- |
| Adam in place of Nesterov momentum, each with the best of two to four rates, before any scaling | 0.632 | 0.643 |
| Scaling a code by the inverse square root of its frequency, and dropping rare ones | 0.645 | 0.653 |
| Centering the codes; not kept | 0.653 | 0.654 |
| A rate of `8 / inputs` for a dense layer, with a tenth of the noise, at the rates 0.01, 0.02 and 0.04; 12 was kept | 0.658, 0.635, 0.489 | 0.660, 0.659, 0.659 |
| A clip factor from 1.5 to 8 instead of 1.5 throughout; means of 4 runs; 7 was kept | 0.658, risk 0.96 | 0.657, risk 1.03 |
| Starting at about the base rate instead of at 0.5; means of 4 runs | 0.634 | 0.657 |

**Wrong guesses.** Adam was expected to scale rare codes by itself. It cannot: their second moment is all noise, and the scale must apply before clipping. With scaled codes, momentum at its best rate was as good as Adam (0.655), but fell to 0.641 at a quarter of that rate.
Less noise was expected to be safe, but Adam then moved every weight of a layer at once and oscillated, so a large federation did worse than a small one.

**The clip norm.** A constant factor of 3 removes most of the bias, but costs 0.004. A quantile of the norms would clip every positive of a rare outcome. `E[n^2] / E[n]` is about half of a positive's norm at any rate.
A controller on one scalar was rejected on paper: a tenfold rise of the norms makes it overshoot. The histogram is cumulative, needs no state, and takes 4% of the budget.

## Other tables

The first defaults failed on two generated tables of `model_quality.py`, which led to `BinaryOutput` and to the finer histogram of scores. No constant was chosen on the others.
RAND is the RAND Health Insurance Experiment as statsmodels ships it, with 4,716 training patients, and the label of at least 5 visits in a year.

| Table | Pooled logistic regression: AUC, risk | First defaults, `c1aaac8e` | Final, `907b137a` |
| --- | --- | --- | --- |
| Diabetes 130, the example's split; 5 and 6 runs | 0.683, 0.94 | 0.670 to 0.674, 0.90 | 0.670 to 0.672, 0.93 |
| RAND | 0.673, 0.98 | 0.671, 0.95 | 0.677, 0.97 |
| `vitals` | 0.721, 1.03 | 0.720, 1.03 | 0.720, 1.03 |
| `rare_outcome` | 0.803, 1.05 | **0.588, 0.54** | 0.802, 1.05 |
| `other_units` | 0.721, 1.03 | **0.698**, 1.03 | 0.721, 1.03 |
| `repeat_patients` | 0.671, 0.99 | 0.686, 0.89 | 0.686, 0.91 |
| `many_categories` | 0.655, 1.01 | 0.656, 0.96 | 0.657, 1.02 |
| `u_shaped` | 0.624, 1.01 | 0.629, 0.99 | Not run |
| `heavy_tails` | 0.603, 1.02 | 0.680, 1.02 | Not run |

The first defaults' 0.90 on the example's split prompted the rising clip norm, whose constants come from the tuning split.

**Real federations** of 12 sites with the default floor, one run each at `fc681d23` or `caf92a57`, with `training_duration` set. Every audit passed.

| Run | AUC, risk |
| --- | --- |
| Diabetes 130, the perceptron | 0.671, 0.93 |
| RAND, the perceptron | 0.671, 0.94 |
| Diabetes 130, the transformer with a head of one hidden layer | 0.660, 0.92 |
| Hospital unit at epsilon 30: a class with Flower's methods and an integer buffer, momentum and `round_config` | 0.659, 1.09 |

The first run's unused code counts had a deviation of 1.004, as the server's normalization should give. With the perceptron's head, the transformer rose from 0.653 to 0.658 on the tuning split,
and has 0.672 and 0.93 in one simulation of the example's split. So the defaults do not make every architecture converge in 18 steps.

The aim of 0.005 below pooled is missed by about 0.003. With a tenth of the noise the tuning split gains only 0.003, so 18 steps limit it too; 100 rounds gave no gain. They also do not learn `u_shaped`, where the built-in model has 0.708, nor all of `heavy_tails`, where it has 0.704.

## Shallow networks

**Problem.** The reference page's network, with one linear layer, had [an AUC of 0.48](../reviews/testing-tasks-and-networks.md#the-pages-network) in a real federation.
The schedule moves a weight by at most about 0.15 in 18 steps, and by 0.05 with 34 inputs, while the numeric weights needed 0.8. The perceptron's later layers amplify such a change; one layer keeps mostly its random initial weights.
Noise is not the cause: with almost none, the AUC rose only from 0.626 to 0.630.

**Fix.** `save_network` sets a constant rate of 0.2 for one trainable matrix and 0.03 for two, and 0.01 for their embeddings and biases. Deeper networks keep the schedule: the model files of the example's perceptron and transformer are byte-identical. Two simulations of the perceptron on the example's split gave 0.671 and 0.672 again.

**Method.** The second simulation, with the package at `9ae82d52` and with this fix. Heads have PyTorch's default initialization and ReLU. The generated table has a ward and two numbers, and its true risk has an AUC of 0.778 and a log loss of 0.364.
It has 32,000 patients, or 4,000 with an eighth of the noise. Diabetes 130 is the tuning split, with 20,000 hashed codes. Ranges are of 2 to 4 seeds. Each Diabetes figure is one run. No real federation ran with the fix.

| Head | Generated: AUC, log loss before | After | Diabetes 130: AUC before | After |
| --- | --- | --- | --- | --- |
| Linear | 0.473 to 0.626, 0.42 to 0.44 | 0.776 to 0.778, 0.37 | 0.643 | 0.652 |
| One hidden layer of 8 units; 16 for Diabetes | 0.734 to 0.763, 0.40 to 0.42 | 0.777, 0.37 | 0.653 | 0.655 |
| One hidden layer of 128 units | 0.773, 0.40 | 0.777 to 0.778, 0.37 | 0.650 | 0.658 |

The linear head has 0.729 after 6 rounds, and 0.778 after 100, where the schedule had 0.669.

**Options.** For the linear head, rates of 0.1, 0.2 and 0.4 gave log losses of 0.384, 0.369 and 0.365, but in 100 rounds 0.4 gave a mean risk of 0.84 times the rate, and 0.2 gave 0.90.
With the bias at 0.2 too, 100 rounds of 4,000 patients with the full noise gave risks of 0.71 to 1.11; with the bias at 0.01 they are 0.87 to 0.97. A decaying rate might remove the rest, but a plan's `learning_rate` is constant, and its factors are at most 1.

**Limit.** The number of matrices only approximates the amplification. Two hidden layers of 8 units keep the schedule, and reach 0.712 to 0.767 with risks of 0.87 to 1.11. A rate of 0.03 gave them 0.776 in one run, but was not tried on deeper networks.

## Where the plan is stored

The optimizer is in the model's metadata, not in the roster. It then changes with `model publish`, the weights' hash covers it, and the server stays ignorant of what a statistic means. Statistics are tensors, so a reader needs only the weights.
A delta's step is its block's mean magnitude, so counts would have frozen the weights in their block; such a block is sent verbatim. Moments are in BF16, which keeps the state at 5 bytes a value.
