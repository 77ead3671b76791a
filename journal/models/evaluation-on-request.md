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
