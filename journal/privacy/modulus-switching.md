# Modulus switching

A straggler needed 5.6 s for its 7.0 MB upload, and the low bits of each masked value carry only noise. A site now rounds them away:
[quantization.md](../../docs/design/quantization.md#modulus-switching) has the proof. The main job's vector takes 5,502,464 bytes instead of 7,003,136,
with `q` = 12,289 and 11 bits at every floor from 700 to 934.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Number of codes | `2^w`: the middle code lifts to a tie, which biases a total of 1,253 sites by 0.3 units. | `2^w - 1`: no ties, and an exactly symmetric error. |
| Range | 12 of the larger deviations: the main job then needs `q` = 40,961, and 16-bit summaries. | The same `q` and `K`. A coordinate wraps with probability under 2^-98 instead of 2^-102. |
| Norm check | The triangle inequality on noise and switching errors loosens the bound by about 20%. | Their joint variance, plus one site's largest error. |
| Tail bounds | A variance proxy of `m (m + 1) / 3`, which leaves the failure count's false-alarm bound unproved. | The true variance, by comparing moments. |

## Measurements

**Noise.** The total of 1,253 real masked releases of 4,000,000 values had a deviation of 310.68, against 304.20 for the same releases without
switching: 2.13% more. The formula gives 310.80. The switching errors of a total had a mean of -0.026, with a standard error of 0.032. Every coordinate was
exactly the sum of the contributions.

**AUC.** `SimulatedRun` with and without `Calibration.withoutModulusSwitch()`, on the same seeds, so one Gaussian draw is scaled to either deviation. The models have
65,536 values with the noise of 4,000,000. 89.5% of the sites are listed, and a sample of 5 to 100 trains.

| Sites | Epsilon | Planned rounds | After round | Pairs | AUC without switching | Mean cost |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400 | 3 | 2,160 | 5 | 8 | 0.651 | 0.0021 |
| 1,400 | 3 | 2,160 | 30 | 8 | 0.698 | 0.0011 |
| 1,400 | 3 | 2,160 | 200 | 4 | 0.719 | 0.0004 |
| 1,400 | 3 | 2,160 | 2,160 | 4 | 0.734 | 0.0002 |
| 48 | 8 | 5 | 5 | 8 | 0.690 | 0.0008 |

Finished runs meet the limit of 0.001. The first 30 or so versions of a long run miss it.

**Failing trainers** take about 4% more rounds to detect. One seeded 95th percentile in `TrainerFailuresTest` rose from at most 70 rounds to 73.
`experiments/failure_count.py` now includes the factor, which the table in [failure-count.md](../rounds/failure-count.md) does not.

**CPU time**, in ms for 4,000,000 values, warm, on a loaded machine:

| `q` | Bits | Pack | Unpack | Round, at the site |
| --- | --- | --- | --- | --- |
| 12,289 | 14 | 1.7 to 1.8 | 2.1 to 2.5 | none |
| 12,289 | 11 | 3.4 to 4.6 | 2.7 to 3.6 | 3.7 to 5.1 |
| 249,857 | 16 | 7.2 | 6.2 | 9.4 |

Two fault tests trigger at a byte offset that smaller payloads did not pass. Their dimensions grew to keep their payload sizes.

## Left to do

- Switching and lifting are separate passes over a block in the L1 cache, and a site switches twice: to round, and to pack. Fusing them into the
  packing's vector loops could save part of the site's extra 5 to 8 ms.
- The history records a contribution, but not the release before switching. Only the site's self-check bounds their difference.
