# Another region's failure counted as a late summary

**Found by** a model tester, from the code.

## How it showed

In a state machine test, a healthy region had sealed and was uploading its summary when the national round was refused for another region. After 4 such rounds, all its sites were in the
backoff of a [late summary](k03-late-summary-upload.md), and the region sat out round 5.

## Cause

The upload met `ROUND_CLOSED` in both cases, and the national refusal is `BELOW_FLOOR` in both, so the region could not tell them apart.

## Fix

The national leader marks a refusal that no pending summary could have prevented as `is_abort`. A region's view lists the recent aborts in which it did not fail itself, and the region ends its own round with that refusal,
which `DeliveryFailures` does not count. After `ROUND_CLOSED`, it waits up to 2 s for that view. No transition reads the new fields. With a national leader of 0.4.0, the round still counts as a failure.

## Tests

`DeliveryFailuresTest.summaryThatAnAbortInterruptsIsNoFailureOfTheSites`, `NationalPolicyTest.earlyRefusalIsAnAbortOnlyForTheRegionsThatDidNotFail` and `refusalAtTheDeadlineIsNoAbort`.
