# A site whose reservations were lost paid in every round

**Found by** a model tester.

## How it showed

A site checked in and paid, but its reservation never reached its region. It stayed on [probation](k03-probation.md), so it got the spec and paid in every round: 30 of 30 in the test below,
against 8 of 30 for a site whose [upload fails](probation-with-failed-uploads.md) after the reservation. Release 0.4.0 applied the backoff to both.

## Cause

`DeliveryFailures.computeRecords` detected a payment only by a reservation. Without one, the site resembled a site that hangs before it pays.

## Fix

A site's heartbeat has its total spend. For a site with a failure, the opening now stores that total, and a higher one later counts as a payment. A site that is disconnected at an opening keeps its earlier
total, so a payment just before a crash is seen when it returns. No transition reads the field, so replicas of 0.4.0 keep the same state.

The cost: each retry of such a site costs the sites that depend on it a release, as after a failed upload. A total that rises because a site recovered its ledger starts one needless wait.

A site that its region and the floor can spare needed [another fix](spare-site-with-failed-uploads.md).

## Tests

`DeliveryFailuresTest.siteWhoseReservationsAreLostPaysAtDoublingIntervals`, `paymentThatIsReportedAfterTheNextOpeningStartsTheBackoff` and `siteThatPaidInAnEarlierRoundStaysOnProbation`.
