# A resumed audit ignored its cap for earlier versions

**Found by** a model tester. After one audit, `audit --max-epsilon 0.1` exited with 0 beside a spend of 1.434. With a new state file it exited with 3.

**Cause.** The cap was applied only to new versions, and an earlier audit may have had a higher one.

**Fix.** Each audit compares the stored totals with its cap, or else with the newest roster's highest. If one is above it, the audit starts again from version 0, which names the earliest violation.

**Cost.** One whole audit in that case. It recurs without a violation only if a roster of format 1 lowered the cap below a site's total.

**Test.** `AuditorTest.resumedAuditAppliesItsCapToEarlierVersions`.
