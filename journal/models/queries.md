# One-round tasks and queries

There was no way to count a cohort before paying for a model of it.

## The mechanism

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the result is | JSON in the metadata of the task's version 1. Signing, the audit, restores and all readers apply unchanged. | Only the total: each reader would repeat the estimators. The price is that an estimator can never change for a stored task. |
| A lost answer | The default id hashes the request, so the same command finds its task. | A counter: a repeated script would pay twice. |
| A pause | The operator signs `ignores_pause` if training was paused at the confirmation. An automatic pause stops it too. | Exempting every query: `pause` would not stop a pending one. |
| Turns | The first attempt precedes training. Retries take turns, 5 to 30 s apart. | Priority for retries: two queries that no site joins could starve training. |
| Confirmation | A terminal, or `--yes`. | Any standard input, which in a script may be another command's. |

`model publish` and `republish` refuse a one-round task, so its latest version is its result.

## The statistics

| Question | Chosen | Rejected |
| --- | --- | --- |
| A patient with many rows | Average them down to `max_records`. With 1, a count is exactly that of patients. | L2 clipping alone wastes less, but its figures equal nothing that an analyst can recompute. |
| A mean | Counters of `1 - u` and `u`, with Fieller's interval | The delta method, which fails for a small group |
| Quantiles | One counter for each step, and inverted tests of the rank | A search, which needs several rounds. A tree was not tried. |
| An invalid cell | Missing | Skipping its row, as training does: a mean of the ages `[70-80)` would have made the count beside it 0. |
| When a site sums | With the import, inside its time bucket | In the round, which would need a trial of the same work |

## Runs

`nareva up` on one shared, loaded machine, with the code of `a5b072ac`, Diabetes 130, epsilon 3 and the patient unit. Training was paused. The exact values are from pandas.

| Run | Result |
| --- | --- |
| `cohort.toml` at 48 sites, 1% of the cap | Women: 2,728 ± 88 patients (2,749), a stay of 4.25 ± 0.34 days (4.26), a median of 14 drugs in 12 to 15 (13) |
| That and a second query | 16 of 18 intervals covered. That prompted the next run. |
| 12 queries of 84 counts at 8 sites, 5% each | 96.0% of 1,008 intervals covered. The 732 standardized errors of counts above 70 had a deviation of 1.003. The audit passed. |
| `cohort.toml` at 8 sites, one with 400,000 rows of 50 columns | 9.1, 7.7 and 7.5 s for the whole command. Those sites shared a process; a site with its own waits for its time bucket, of at least 8 s. |

Using it showed two faults. `status` stayed critical after a mistyped query was closed, and the command repeated each refusal with other counts.
Under the hospital unit, a query without a column could not find a file's header, so it is refused. That unit was run only in `QueryTest`, at epsilon 100.
