# An evaluation read another export than its task

**Found by** a model tester. With `csv = "icu.csv"` in the rule of the task `icu`, `evaluate --task icu` scored 11,880 records of `records.csv` instead of 2,340, gave an AUC of 0.64 for 0.78, and blocked the approval.

**Cause.** A site took the export from the rule of the evaluation's own id, and the request did not name its task.

**Fix.** The signed request names the task in `records_task`. Unless the evaluation's rule has a `csv`, it inherits that of the task's rule, and only the columns that both rules permit.

**Cost.** Such a request has another hash than in 0.5.0, so repeating an earlier `evaluate --task` pays again. Those of `main` are unchanged.

**Test.** `EvaluationOnRequestTest.readsTheExportOfTheEvaluatedTask`.
