# `status` hid a region whose served record conflicts

**Found by** a model tester of [K7](../recovery/k07-number-reuse.md). After `waive --accept-data-loss`, the waived region returned with a served record whose number had been used again.
It stored no further version, and `status` showed no problem.

**Cause.** `Witnesses.sendChain` only threw an exception, which was logged.

**Fix.** The national leader reports the regions that refused its chain in the current term, until they store it, and `status` and the dashboard show a critical problem.
A refusal that starts a recovery is not reported, since that recovery may adopt the region's records. A region also refuses a chain under an older roster than its own, so the action names both causes.

**Cost.** One field in `ReplicaStatus`. After a failover the problem is absent until the new leader's first update of that region.

**Test.** `RecoveryOutcomeTest.statusNamesAWaivedRegionThatReturnsWithAConflictingRecord`.
