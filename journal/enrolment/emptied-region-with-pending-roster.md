# An emptied region that adopts a pending roster stalls the round

During a round, a model tester installed a roster on the site that it moves, and then emptied the target region's disk. No version followed for the 55 s observed, and `status` reported no problem. By the code, the stall ends at the round's deadline.

The region adopts the newer roster, under which the round's spec is invalid. `RegionalPolicy` kept proposing that spec, and never refused the round.

It now opens a round of an older roster without its spec, and refuses it with `INVALID_SPEC`. The national tier ends the round without that region, and the pending roster takes effect.
The region misses a round that it could not have joined.

The test is `RestoredRoundTest.emptiedRegionRefusesTheRoundOfAnOlderRoster`.
