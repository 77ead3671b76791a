# K17: a paid round was refused although it could have been saved

**Found by** model testers.

## A distant key holder

Two holders had restarted, and a third was 200 ms away. A returning region never got the spec. `checkRoundKeys` ended 100 ms after any 5 answers, so it confirmed
4 keys each time. It now waits for every holder unless 5 have confirmed. The cost: with a silent holder, lost keys are noticed up to 3 s later.
The test is `LostRoundKeysTest.returningRegionGetsTheSpecAlthoughTheFifthKeysHolderAnswersLast`.

## An early seal

A region sealed without 3 sites that had paused for 7 s. Another region then died, and the round missed its floor by one. Each region assumed that all others deliver their share.

A region now computes its share without the largest other region that the floor can spare, and gives a site that this share needs its 30 s. At first it did so only if `period` was at least a minute,
so that the wait delayed no opening. That traded paid releases for speed, and the condition is gone. The cost: in a small federation, a dropout delays the version, and under a short period the next round, by up to 27 s.
The tests are `RegionalPolicyTest.silentSiteIsAwaitedIfTheFloorWouldNeedItWithoutAnotherRegion` and `silentSiteIsAwaitedForTheFloorUnderAShortPeriod`.

The loss of two regions still wasted such a round. A sealed list cannot reopen, since two sums would expose their difference. So under a `period` of a minute or more, which includes the default, the share now
allows for the largest set of other regions that the floor can spare. With many regions, that awaits nearly every silent site, and a dropout delays the version by up to 27 s.
The tests are `silentSiteIsAwaitedIfTheFloorWouldNeedItWithoutTwoRegions` and `silentSiteIsAwaitedOnlyIfSomeLossOfRegionsNeedsIt`.

A shorter period keeps the rule for one region. There the wait delays the next round too, and would triple each round of the main job, whose every region has dropouts. The wait saves a round only if several regions fail in it,
and a silent site also returns within 30 s.

## A replaced replica

A new regional machine started with a published roster that was waiting for the round's end. Its peers and the national leader fetched that roster and adopted it, which refused the round.
An aggregator in a round with a spec now fetches rosters only from national replicas. That ends if it has no leader, or once the deadline and `grace` have passed, since it may then need the roster.
The cost: the new machine joins its group after the round. The test is `RosterAnnouncementTest.replicaThatStartsWithThePendingRosterCostsNoRound`.

## Open

`RegionalPolicyTest.silentSiteIsAwaitedForTwoRegionsUnderAShortPeriod` is expected to fail, and shows the early seal before the loss of two regions.
