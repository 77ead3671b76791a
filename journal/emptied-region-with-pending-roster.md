# An emptied region that adopts a pending roster stalls the round

**Open.** During a round, a model tester installed a roster on the site that it moves, and then emptied the target region's disk. No version followed for the 55 s observed, and `status` reported no problem. By the code, the stall ends at the round's deadline.

The region adopts the newer roster, under which the round's spec is invalid. `RegionalPolicy` keeps proposing that spec, and never refuses the round.
No fix was tried. The policy could refuse an open round whose roster is older than the replica's; `createOpening` must then omit the spec too.

`RestoredRoundTest.emptiedRegionRefusesTheRoundOfAnOlderRoster` expects the failure.
