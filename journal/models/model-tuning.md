# Choosing the trainer and its settings

## Problem

Every site's update is clipped, and noise lands on all coordinates. With 48 sites, epsilon 8 and 5 rounds, the mean update has noise
of about 0.08 clip norms on each coordinate, so only about a hundred weights can be learned. The trainer has to spend its norm on those.

## Method

A throwaway in-process simulation, not kept: the real trainer and record sources, continuous Gaussian noise with the
product's calibration (sensitivity 2.06 clip norms, `h` honest sites of the floor), 10% dropouts on synthetic data, and a copy of the
server step. Dimension was 2^19 or 2^20, and 4,000,000 for 1,400 sites. **No figure here comes from a running cluster.** Settings were
selected on the same held-out sets that score them, so small differences are optimistic. Hardware: a shared 32-core AMD EPYC, Java 25.

## Trainer

Streaming SGD was rejected without a measurement: its result depends on row order, and real files are often sorted by date or outcome.
A full pass with a diagonal Newton step does not, and L-BFGS on the same pass gives fine-tuning and the pooled baseline.

48 sites of 2,000 to 20,000 records, epsilon 8, 5 rounds, clip 0.3, floor 29; final AUC, mean of 4 runs:

| Learning rate | Epochs | Regularization | Server rate | Threshold, in noise deviations | AUC |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 1 | 0.01 | 0.7 | 1 | 0.670 |
| 0.5 | 1 | 0.01 | 1.4 | 1 | 0.672 |
| 0.5 | 1 | 0.01 | 1.4 | 2 | 0.649 |
| 0.5 | 3 | 0.01 | 1.4 | 1.5 | 0.674 |
| 0.5 | 1 | 0.03 | 1.4 | 2 | 0.673 |
| 1 | 1 | 0.03 | 1.4 | 1.5 | 0.683 |
| 1 | 1 | 0.03 | 2.5 | 1.5 | 0.686 |

Wrong guesses: that more epochs would help, and that 4,000,000 mostly unused weights would need a higher threshold. With 20,000 records a
site, threshold 1 gave 0.697 and 1.5 gave 0.693. A step (`clip * rate`) of 1.5 oscillated: AUC fell in some round in 7 of 8 runs.

A constant default server rate cannot work, because the final noise is proportional to the path length `clip * rate * rounds`. Good lengths were about
3 for 48 sites and 36 for 1,400. The first rule, `sqrt(sites) / 2`, left the large federation undertrained (below), so it became
`sites^(2/3) / 4`. It is a fit to two points and ignores epsilon.

## Demo

48 sites of 50,000 records, data seed 2, regularization 0.015, clip 0.3, rate 2, floor 40. Mean AUC by round over 40 runs:
0.666, 0.692, 0.702, 0.708, 0.712; the last was between 0.708 and 0.715. It rose in every round in 39 runs; one fell by 0.001.
With 20,000 records it fell in 2 of 40. The fifth round gains 0.004, close to what its noise can undo, and no setting tried removed
that. Seed 2 scored highest of the four tried (0.709 against 0.688 to 0.707, at 20,000 records).

## Diabetes 130

48 sites, epsilon 8, 10 rounds, clip 0.3, rate 1.15, floor 44, no dropouts; AUC on the example's held-out file.
Alone and pooled have no noise, and a prior deviation of 0.2, the best of four.

| Columns | One site alone: mean (range) | Federation: mean (range) of 10 runs | Pooled |
| --- | --- | --- | --- |
| 8, as in the example | 0.639 (0.620 to 0.651) | 0.660 (0.656 to 0.663) | 0.677 |
| 25; regularization 0.02 | 0.621 (0.598 to 0.640) | 0.651 (0.645 to 0.656) | 0.683 |

More columns help pooled training and hurt the federation, since each brings its own noise. Five rounds gave 0.658.

## Does joining beat training alone?

1,400 sites of 20,000 to 400,000 records, epsilon 3. AUC on 200,000 of the hospital's own held-out records. Alone uses its best prior deviation, 0.3.

With all sites trained for 20 rounds (regularization 0.01, path length 12), over five hospitals of each size: fine-tuning at 0.2 beat alone by
0.011 to 0.013 with 20,000 records. With 400,000, fine-tuning at 0.3 gained 0.0001 to 0.0004: a tie. The model was still improving.

Longer runs trained 27 randomly drawn sites a round, with the noise of 1,400. Two hospitals of each size:

| Regularization, rounds, path length | 20,000: published | fine-tuned at 0.2 | 400,000: published | fine-tuned at 0.3 |
| --- | --- | --- | --- | --- |
| Alone | 0.729, 0.726 | | 0.7552, 0.7548 | |
| 0.01, 31, 19 | 0.741, 0.742 | 0.742, 0.742 | 0.730, 0.735 | 0.7556, 0.7553 |
| 0.003, 60, 36 | 0.746, 0.748 | 0.748, 0.748 | 0.738, 0.742 | 0.7561, 0.7561 |
| 0.001, 60, 36 | 0.747, 0.749 | 0.749, 0.749 | 0.738, 0.743 | 0.7563, 0.7565 |

A small hospital gains 0.01 to 0.02. A large one loses with the published model, and after fine-tuning gains about 0.001 at most
settings, never 0.002. The likely cause is that what it lacks is rare codes, which the noise hides. The default 2,160 rounds were not simulated.

## Speed

One thread on the loaded machine, files in the page cache; three runs after one warm-up.

| Work | ms |
| --- | --- |
| Generate 400,000 records | 71 to 76 |
| Generate them and train one epoch | 176 to 241 |
| Read 406,055 CSV rows of 50 columns, using 9 | 654 to 1,041 |
| Server step for 4,000,000 weights, with file I/O and no fsync | 41 to 48 |
| Read a model of 4,000,000 weights | 5 to 15 |
