# Regions with full disks kept their check-ins

**Found by** a model tester.

**Symptom.** The disks of 2 of 3 regions filled between rounds. Sites paid under a spec issued 37 to 43 s later, and the round was refused. That breaks P9.

**Cause.** Only an overdue operation or 10 failed openings withdrew a check-in.

**Fix.** Every 5 s a leader probes its own disk and its peers'. `StoragePolicy` withdraws the check-in if failures leave no majority. The probe needs no round, so a repair counts by itself. A payload's failure is not used, since one unreadable file could then exclude a region indefinitely.

**Test.** `FailingDisksTest.regionCountsOnlyWithAMajorityOfWorkingDisks`, `StoragePolicyTest`.
