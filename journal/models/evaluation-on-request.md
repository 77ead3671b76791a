# Evaluation on request

A candidate could be evaluated only by publishing it. On Diabetes 130 that gave an AUC of 0.600 ± 0.088, with every subgroup too noisy, and own models could not be evaluated at all. The target was ±0.04 at 95% coverage, from 24,000 held-out records and a tenth of epsilon 3's `rho`. That is a noise deviation of 6.4 clip norms when all sites take part under the default floor.

## The statistic

The AUC's noise is about `F * 6.4 * record limit / positive records`, where `F` depends on the encoding. The factors are on paper, except the last.

| Encoding | `F` | Against |
| --- | --- | --- |
| The 18 bins of the in-round evaluation | 1.75 | Its margin adds a bias for pairs within a bin, and is absent for concentrated scores. The outcome's count has the noise of 18 bins. |
| 58 fixed bins | 3.7 | Empty tail bins add noise. |
| The same, without insignificant bins | 1.35 | A rare outcome's positives are spread thinly over the tail, so dropping bins biases the AUC. |
| An exponential kernel | 1.1 to 1.3 | The product of both labels' noise grows with the cube of the bin count, so it needs adaptive smoothing. |
| **256 bins in the odd Fourier harmonics, with the squared weight 1/k** | 1.7 measured, with the counts' shares and both labels | One patient's records add up partly coherently. |

The last is linear and unbiased, needs no knowledge of the scores' range, and gives the variance of any statistic in closed form. The in-round evaluation keeps its bins, because audits reproduce stored versions bit for bit.

The common label's records have a third of the weight, since their noise matters less. A comparison sends the mean of both models' histograms, and their difference with a gain of two thirds of the record limit. Similar models have small differences, so the gain costs little clipping.

## Frequent patients

A limit of 3 omits about 4% of Diabetes 130's positive records, which lowers the AUC by 0.008. These figures are from 600 to 1,000 draws of 24,000 records, by patient, with the scores of a pooled logistic regression.

| Treatment of that bias | Result at a limit of 3 |
| --- | --- |
| A noised count of the omitted records, less half a deviation | ±0.033 on average, but over 0.04 in 13% of the draws. The rate's interval covered 92.5%. |
| **The bound that the patients' record counts give, within two deviations of that count** | ±0.032, and never over 0.04. The rate's interval covered 97%. |

Limits of 2, 4 and 5 gave ±0.043, 0.039 and 0.046 under the first treatment. The bias is added in quadrature, which keeps 95% for any bias up to the estimate. Its factor of 0.8 was chosen on this data set.

## Results at `9fabda8b`

Each row is 200 samples of 24,000 records of Diabetes 130, drawn by patient, with 10 draws of the noise each and a limit of 3. The true values are those of all its records, and a program outside the repository drew them. The method's constants were chosen on this data set.

| Request | AUC | Coverage | Margins over 0.04 | Slope | Difference |
| --- | --- | --- | --- | --- | --- |
| One model | ±0.033 | 96.0% | 1 of 2,000 | ±0.21, 97.0% | |
| Two models | ±0.036 | 95.1% | 4% | ±0.24, 96.5% | ±0.033, 97.8% |
| One model and a subgroup column | **±0.041** | 95.4% | 71% | ±0.27, 96.2% | |

`GroupEstimatorTest` has 11 generated populations, with 200 trials a case. The AUC covered 91.5 to 100%, where one binomial deviation is 1.5 points. A rate of 1% gave ±0.09, and patients with 24 records under a limit of 3 gave ±0.17.

These runs of `nareva up` had 12 sites, 24,330 held-out records, a share of 0.1 at epsilon 3, and default options. The exact values are from the same records.

| Request | AUC | Exact |
| --- | --- | --- |
| The built-in model | 0.632 ± 0.031 | 0.651 |
| The same as a file, against an earlier version | 0.660 ± 0.036 and 0.641 ± 0.037; difference 0.019 ± 0.037 | 0.651 and 0.632 |
| The same by gender | 0.651 ± 0.037 overall | 0.651 |
| The PyTorch example's transformer after 5 rounds, in the sandbox | 0.567 ± 0.038 | 0.582 |
| The same against the built-in file | **0.543 ± 0.038, a miss**, and 0.626 ± 0.036; difference -0.083 ± 0.040 | 0.582 and 0.651 |

An earlier run gave ±0.039 against a forecast of ±0.049. It took the outcome's rate from statistics that weigh patients equally, and had a higher default limit.

## Wrong guesses

- The slope's interval covered 88 to 93% while far bins kept their weight. Tapering it to 0 raised that to 94 to 97%, and narrowed the interval from ±0.29 to ±0.20.
- For scores with a deviation of 0.1, the slope covered 81%, until the bins' width entered its margin.
- The mean risk first took omitted records as typical, and covered under 50% with frequent patients, who have higher risks.
- An own trainer's snapshot first lacked the held-out patients. A site that imports from a database answers queries from that snapshot, so it is complete now, and the trainer reads a subdirectory.

## Own models

| Option | Against |
| --- | --- |
| The command returns the clipped sum | Every scorer would repeat the basis and the clipping, and would see the labels. |
| One sandbox for each patient | It needs no trust, but starting PyTorch takes seconds. |
| **One run returns a score for each row** | A score could depend on another patient, so it needs the hospital's trust, as training does. The package isolates patients by `fork` or `torch.vmap`. |

## Delivery

The models are the evaluation task's version 0, in one file, so signing, copying and auditing needed no new code. That file's length is independent of the release's. It stays downloadable, so an unnoised file is refused as by `model publish`. A site reads only the built-in weights that its rows use.

## A first user's run

A model tester ran `b2970772`, with the first two changes below, on 16 sites of Diabetes 130, with 4,000,000 values and a heavily loaded machine. A query took 17 s, and its counts, rates and means covered the exact values. An evaluation of a file against a version, by gender, took 13 s although the national leader was killed after its task was added, and the ledger that was read had paid once. With 8,000 held-out records, that AUC had a margin of 0.13 against a forecast of 0.08: the forecast took the rate of 0.196 from the file's own noisy evaluation, and the true one is 0.11. The dashboard lists every task, and links to a result's JSON.

| Finding | Change |
| --- | --- |
| By default, training spends the whole cap before a user learns that a query needs a share. | `init` and the first `roster sign` say so, and the examples show the key. The default stays 1: `roster sign --settings` gives an omitted key its default, so another would raise the noise of existing federations. |
| The refusal advised a lower `privacy.share` even after the cap was spent. | It names the roster's commands, which then freed a share on a paused federation, or says that the share is spent. |
| "The latest is 8" named the chain's number, when `main`'s latest version was 5. | It names the task's. |
| A version could be compared with itself, for a tenth of the cap. | Equal weights are refused. |
| If patients with 500 records hold half of them, and only they are ranked well, the AUC's interval covered in 0 of 200 trials. | None: clipping bounds any count of a patient's omitted records. It is a known issue. |
