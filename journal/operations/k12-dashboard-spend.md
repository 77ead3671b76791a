# K12: the dashboard understated the spend

**Found by** a model tester, in Chromium. After four paid, refused rounds the budget card showed epsilon 5.48 and the ledger 5.87. A site with a stricter policy had "56 rounds left" beside "budget exhausted".

**Cause.** The card counted only the headers of accepted summaries. No aggregator knew a site's own cap.

**Fix.** A site's heartbeat carries its total and its remaining releases. The site list takes the higher of that total and the signed headers, and the card takes the extremes of the list.
A site reports a payment only at the fixed end of its release schedule, so the report reveals no timing. No decision reads it.

**Rejected.** Headers alone miss a release that was recorded but never left its site. Showing 0 after a `BUDGET_EXHAUSTED` decline is wrong in every earlier round.

**Cost.** About 15 bytes a heartbeat, and one more heartbeat a round. The region and the dashboard's viewers learn a site's remaining releases.

**What remains.** Nobody can know of a release whose site was cut off as it paid, until that site returns.

**Tests.** `DashboardTest.budgetCardAndSiteListEqualTheLedgersAfterAPaidRefusedRound` and `ProblemsTest.siteReportsItsOwnCapButCannotLowerItsSpend`.

## Raised caps

A model tester raised every site's cap after the budget had ended. The card said "0 rounds" and "ε 3.99 of 3 spent", while each site had 19 rounds left.
The card took the minimum of the sites' counts and the roster's. The roster's now counts only if the site list lacks the highest spend, and revoked sites do not count.
Sites do not report their caps, so beyond the plan the card names the roster's epsilon as a plan. Test: `DashboardTest.budgetCardFollowsTheSitesRaisedCaps`.
