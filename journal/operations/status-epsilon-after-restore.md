# `status` understated epsilon after a restore

**Found by** a model tester, as a lead. On 0.4.1, after a restore of both tiers and one ledger, `status` showed 1.272 for a site that had spent 2.305. Its `ledger` said "up to 2.305".
While the sites were offline, every row and the dashboard's card showed 1.272.

**Cause.** A site reported only its verified total. Without a report, the backup's header counted as the whole spend.

**Fix.** A site in doubt also reports its maximum. Without a report, each round that the national tier lost after the site's header counts one allowance, or that header's cost if it is higher.
Both are shown as "at most". Without a report, epsilon is unknown until a national leader has finished its recovery, since the lost rounds are unknown too.

**Cost.** The bound includes free rounds, so it can exceed the cap until the site connects.

**What remains.** The bound does not know a higher allowance in a lost round: `RoundHistoryTest.maxTotalCoversALostRoundWithAHigherAllowance` is expected to fail. Rounds left follow the verified total.

**Tests.** `SpendRecoveryTest.nationalRestoreDuringRegionalOutageCostsConfirmedLedgersNothing`, `RoundHistoryTest.maxTotalCountsOnlyLostRoundsAfterTheSitesHeader`,
`ProblemsTest.lostRoundsCountUntilTheSiteReportsASpendWithoutDoubt` and `epsilonWithoutAReportIsUnknownWhileTheNationalStateMayBeOutdated`.
