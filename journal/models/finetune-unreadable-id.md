# `finetune` crashed on a patient id that is not UTF-8

**Found by** a model tester: one Latin-1 id among 300 gave `Index 299 out of bounds for length 299`.

**Cause.** The folds' keys came from a second pass that also read the id column. It skipped that row, which the first pass had kept, so every later record had another patient's key.

**Fix.** The keys are matched to the records by line. A record with an unreadable id counts as a patient of its own, like one with a missing id.

**Cost.** One more pass over the file if there is an id column.

**Test.** `LocalModelUseTest.finetuneKeepsARecordWhosePatientIdIsNotUtf8`.
