# A replaced national replica spread its roster during a round

**Found by** a model, while it read the fix for a [replaced regional replica](../rounds/k17-paid-round-refused.md#a-replaced-replica).

**Cause.** A new national machine starts with the published roster that waits for the round's end. Its certificate is unknown, so the other aggregators fetched that roster from it, and a national leader that adopts one refuses the paid round.

**Fix.** During a round with a spec, an aggregator recovers a roster only if authentication has failed with a national majority. One roster replaces fewer machines. If it is active, the unchanged replicas deliver it on ordinary connections.

**Cost.** A regional replica that reaches only a renewed national minority gets the roster once its round is overdue.

**Test.** `RosterChangesTest.replicaInARoundRecoversOnlyTheRosterOfANationalMajority`.
