# A lost disk brought back patients whom a rename had withdrawn

**Found by** a model tester. After a withdrawal by a renamed export, a site lost its disk and got its export back from an earlier copy. It trained on all 200 withdrawn patients.

**Cause.** Only the command of this release wrote `last-import`, so the site took its start for a first one.

**Fix.** A first start and an unattended import write that file too, and so does a site that opens a snapshot of format 5. If the node directory is read-only, the site logs a warning and stays exposed.

**Test.** `WithdrawalTest.lostDiskNeedsTheCommandAfterARenameOrAnUpgrade`.
