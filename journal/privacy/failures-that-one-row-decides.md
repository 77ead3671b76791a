# Failures of a trainer or scorer that one row decides

A model tester had a hand-written scorer that raised for one patient. A baseline model that declared a column numeric removed that patient's row if the column had text, so a free decline showed any of that patient's cells. An evaluation's number columns now read an invalid cell as missing, and keep its row. Test: `HeldOutTableTest.numberColumnsSelectNoRowsOfAnOwnModel`. The cost is that a built-in baseline beside an own model now scores such rows too.

The package had the same fault, found by reading: its trial failed if no patient had a gradient, and the operator selects a task's rows. It now only warns in any task but `main`, which the site names in `NAREVA_TASK`. So a broken trainer of such a task pays for releases of zero. Test: `test_trial_without_rows_fails_only_in_the_first_task`.

## What cannot be closed

| Idea | Why it fails |
| --- | --- |
| Release noise alone after a failure | Zero is far more than one patient from the neighbor's sum. |
| Release the partial sum at a cutoff | One slow patient displaces many others. |
| Charge for a failed round | That limits the number of bits, but each has no noise. |
| Run a hand-written command once for each patient | It isolates failures, at one process start a patient. `map_patients` is that, at 3 to 40 ms. |
| A timeout for each patient | Whether a patient meets it depends on the load, and so on other patients. It also bounds no total without a public patient count. |
| Score all patients, whatever the held-out fraction | The fraction then selects no rows, but the default evaluation takes ten times as long. |

None was built. The threat model states the bounds.
