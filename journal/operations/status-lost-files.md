# `status` said "Healthy" while the approved version was lost

**Found by** a model tester. On 0.4.2, a national restore from a backup 200 versions old lost the approved version's files. `model get --approved` failed with `NOT_FOUND`, and `status` said "Healthy".

**Cause.** No status had the missing versions.

**Fix.** Unavailable weights of the approved version are critical. That follows the file and not the version, since another version can share the weights.
Any other loss is a warning for 144 versions, and afterwards only a count. The guide says how to return the files.

| Rejected | Why |
| --- | --- |
| A permanent warning | If no copy exists, no action ends it. |
| A command that accepts the loss | It needs a new command in the log. |
| A limit in hours | A record has no time. |

**Cost.** While a version is missing, a detailed status parses the records back to the last approval. A leader of an earlier release reports no loss.

**Tests.** `NationalRestoreTest.lostApprovedVersionIsCriticalUntilAnotherIsApproved` and `lostFilesAreRecordedInChain`, `FileLossesTest`,
and `ProblemsTest.oldFileLossIsAProblemOnlyForTheApprovedVersionAndAfterTheRecovery`.
