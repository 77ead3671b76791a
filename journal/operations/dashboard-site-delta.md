# The dashboard showed a lower epsilon than a site's ledger

**Found by** a model tester, from the code. A model developer reproduced it: a spend that is epsilon 5.56 at a site's delta of 1e-9 was shown as 4.47.

**Cause.** The dashboard and `status` converted every spend at the roster's delta. No server knew the delta of a site's policy.

**Fix.** A site's budget report carries its delta, and its epsilon is computed at the lower of that and the roster's. A report can therefore only raise the figure. No decision reads it.

**Cost.** 9 bytes a heartbeat. The region and the dashboard's viewers can learn a site's delta.

**What remains.** Only the memory of a region's leader holds the report. Without that leader, until the site has reported to a new one, and for a site of 0.4.0 or earlier, the figure is at the roster's delta.
It is a true guarantee at that delta, but below the ledger's figure. [A later fix](removed-site-lowered-epsilon.md) put the delta in the signed header.

**Tests.** `ProblemsTest.epsilonUsesTheSmallerOfTheSitesAndTheRostersDelta` and `DashboardTest.budgetCardEqualsTheLedgerOfASiteWithASmallerDelta`.
