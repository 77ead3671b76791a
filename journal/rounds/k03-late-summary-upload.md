# A region with a slow uplink never backed off

A model tester found this while retesting the backoff after failed deliveries.

With one region's uplink capped, its sites kept paying for rounds that did not list them, at a constant rate. The region sealed in time, and the national
tier ended the upload with `ROUND_CLOSED`. `DeliveryFailures` did not list that reason, so each such round cleared the sites' failures.

That reason now counts. The cost: after four such rounds, the region may return later than its link. Test: `LateSummaryTest`.

## A round that was overtaken

If the next round opened before the refusal was committed, the round ended without a reason and cleared the failures. That needs a period of at most
about deadline plus grace. Counting every such round was rejected: a delivered summary whose confirmation is overtaken ends in the same state.

The national view now lists the recent rounds that omitted the region or missed their floor. A region refuses a sealed round on that list before it opens the next.
An unsealed round that missed the national floor is refused for that reason, so that a fault elsewhere puts no site on probation.
That costs one more log entry. Tests: `DeliveryFailuresTest.regionWhoseSummariesAreNeverConfirmedBacksOff` and `listedRegionWhoseConfirmationsAreOvertakenDoesNotBackOff`.
