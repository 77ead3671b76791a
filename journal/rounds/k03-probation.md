# A recovered site kept its region out for up to 64 rounds

**Found by** a model tester, who compared P8 with that of 0.3.0.

## How it showed

A site that checked in and then failed 4 times started a backoff of 1 to 64 rounds. If its region of 8 or the floor needed it, training stayed
stopped that long after its repair. Each retry also cost the other sites a release: about 41 of 2,160.

## Cause

Only a round in which every site paid could show whether one site had recovered.

## Fix

Such a site is on probation. A spec that depends on it goes to it first, and to the others after its delivery. So it is tried in every round, at no cost to them.

- **In a region,** the spec is committed without counting any site, so nobody is charged with a failure for a spec that it never got.
- **For the floor,** a region reports a second count, `with_probation`. If only that count reaches the floor, the national view carries `probation_spec`, and `spec` once the
  ordinary counts reach it. A region of 0.4.0 ignores the first, and so waits for the second.

No transition changed, so replicas of 0.4.0 apply the same log to the same state. The one new stored field, `has_paid_failure`, is computed by the leader and travels in the opening's children.

## Rejected

- A separate trial round: it always wastes the recovered site's release.
- Probation in the region only: the other regions pay in every round if the floor needs the site, and without a spec it can never return.
- Probation for a region's own failures, such as a slow uplink: every site would be on probation, and pay in every round.
- Releasing the spec on live check-ins: a site that restarts late in every round and then crashes would never be counted, and so never be put on probation.

## Cost

- The round of a site's return takes two training durations, and can be refused if they exceed the deadline.
- A version waits for a region on probation as for any other: 30 s if its site crashes, and until the deadline if the site hangs.

## Still open

A region's own failures, and [a site's failed uploads](probation-with-failed-uploads.md), keep the backoff, so a repaired uplink can wait 64 rounds. Only a summary tests that path, and a summary needs 8 paid releases. Without the wait, those sites
lose their whole budget to a lasting fault, which ranks above P8. A trial upload of a dummy summary would settle it, and needs a new call.
`DeliveryFailuresTest.regionWithARepairedUplinkCountsWithinTwoRounds` expects that failure.

## Tests

`ProbationTest` on real sockets; `DeliveryFailuresTest.recoveredSiteCountsWithinTwoRounds` and `regionOfEightStopsPayingForASiteThatAlwaysCrashes`;
`NationalPolicyTest.floorThatNeedsASiteOnProbationAwaitsItsDelivery`.
