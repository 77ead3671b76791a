# A region with a slow uplink never backed off

A model tester found this while retesting the backoff after failed deliveries.

With one region's uplink capped, its sites kept paying for rounds that did not list them, at a constant rate. The region sealed in time, and the national
tier ended the upload with `ROUND_CLOSED`. `DeliveryFailures` did not list that reason, so each such round cleared the sites' failures.

That reason now counts. The cost: after four such rounds, the region may return later than its link. Test: `LateSummaryTest`.

## Still open

If the next round opens before the refusal is committed, the round ends without a reason and clears the failures. That needs a period of at most
about deadline plus grace. Counting it was rejected: a delivered summary whose confirmation is overtaken ends in the same state.
