# Review of queries, identities and the changed tests

A model reviewer that had written none of the code read the changes from `c4378933` to `a15efeb3`.

## One privacy defect, fixed

An own model's table had only the rows with a valid label, and lacked the label's column. The operator signs both that column and its values. It could name a feature as the label, and one patient's value as the positive one.
The scorer then failed on the missing feature if such a row existed, and passed on an empty table. The region sees a failed trial, and it costs nothing. The Python package's "no record has a score" error made this work even though it isolates each patient's failure.
The defect was found by reading. Each part was reproduced by a unit test, not on a running federation.

| Change | Test |
| --- | --- |
| The scorer's table has every held-out row, whatever its label. | `HeldOutTableTest.labelValuesSelectNoRowsOfAnOwnModel` |
| The package only logs that no record has a score. So a broken scorer now spends the share. | `test_no_row_fails_the_trial` |
| Every node bounds a signed task's `held_out_fraction`. The limit of 0.5 for training had moved to the file's parser, and a fraction near 0 or 1 searched for one id's hash in the same way. | `TaskDocumentsTest.taskCannotNarrowACommandsTableToSinglePatients` |

A scorer that fails on some rows is still outside the guarantee, and a task's numeric columns can remove rows from its table.

## Read without finding a defect

- **Sensitivity.** Both kinds end in `PatientSum`, or in the hospital unit's clipping. The policy's `columns` cover filters, groups and both models' features.
- **Under the hospital unit**, a site declines a query that reads a column with ambiguous numbers, as it does a training task. That shows one bit about the export's notation.
- **Keys.** Release 0.4.3 replaced the signing key in a revocation, and only a roster's current key authenticates. This was read, not run. A member whose certificate had merely expired is admitted again.
- **Readers and batches.** The scope check and the routes use the same path. A voucher must be in the final roster.
- **Combinations.** Only a regional replica can download a held summary. Key holders still approve one manifest, so no second total exists. `CombinedSummariesTest` gained wrong shares, and a national replica as the source.

## Runs

On 8 sites of 1,500 patients, one patient had 20,000 rows with cells such as `1e308` and `NaN`. The counts were within 3 of the truth. A histogram of 1,899 empty bins had a stated deviation of 24 and a measured one of 23.3, and 4.7% of its bins were beyond the margin.
Of 18 spellings of a query's file and 40 of a score file, none was misread. The evaluation's intervals were not measured again.

## Tests

`bin/test`'s three groups cover every test class. `FailoverCheck` is stricter, and the regression cases kept their limits. The deleted certificate tests went with their mechanism, and clock skew has new ones.
Three workloads now expect a standby where they expected a refused region, so only `slow-and-late-sites.json` still expects one. `known/18-power-loss` is now expected to fail, and was a known issue before.
