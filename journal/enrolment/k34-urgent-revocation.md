# The documented urgent revocation stopped the national group

**Found by** a model tester. The manual said to install the roster on one national replica and restart it. If the roster revoked a national peer, no version followed.

**Cause.** The restarted replica waited at the fence for the peer that it now refused. [Restart tokens](../replication/k38-clean-restart.md) alone do not end that, since a stopping replica can leave its token with the revoked peer.

**Fix.** `enrol install --now` makes a running replica adopt the roster during a round, so the procedure has no restart. For those who still restart, a stopping replica first adopts an installed roster that revokes a peer, so its token goes to the other one. The manual no longer advises a revocation that leaves no running majority.

**Rejected.** Adopting every installed revocation at once would refuse a paid round after a routine `enrol install`. Leaving revoked peers out of the fence could lose an entry that only that peer and a restored disk had acknowledged.

**Tests.** `RosterWatcherTest.urgentRosterDoesNotWaitForTheRound` and `stoppingReplicaAdoptsOnlyTheRevocationOfAPeer`.
