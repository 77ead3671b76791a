# Removing a site lowered the dashboard's epsilon

**Found by** a model tester, as a lead. On 0.4.1, removing a site with a delta of 1e-12 took the budget card from 1.93 to 1.27. Its ledger still showed 1.93.

**Cause.** Only the memory of a region's leader held a site's delta, and only for listed sites. An outage of the region had the same effect. The card also ignored a removed site's header that reached no summary.

**Fix.** The signed header carries the policy's delta. The national tier already keeps each site's highest header, and the card now reads all of them. No decision reads the field.
A header is stored, hashed and signed as bytes, so older nodes pass it on unchanged, and neither the protocol nor the format changes its number.

**Rejected.** A log command for reported deltas, which a replica of 0.4.1 could not apply.

**Cost.** 10 bytes a header. Anyone who can read a manifest learns each site's delta. A raised delta shows only after the site's next release.

**What remains.** A header of 0.4.1 or earlier has no delta, so that site's figure needs its report until its next release.

**Tests.** `DashboardTest.budgetCardKeepsTheSmallerDeltaOfARemovedSite` and `budgetCardKeepsASitesSmallerDeltaWithoutItsRegion`.
