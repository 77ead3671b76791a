# A refused roster spread while the published one was pending

**Found by** a model tester, in the review of [an earlier fix](refused-roster-spreads-from-a-new-machine.md). 0.4.2 has it.

**Symptom.** A revocation awaited the end of a round. A new national machine started with a roster that `roster publish` had refused. All key holders, the region and its sites adopted it,
without the revocation, and no version followed.

**Cause.** Only national replicas compare a roster with the pending one. The others had nothing that conflicted with it. Neither had a restarted national replica, which reads its log only after the fence.

**Fix.** The sender checks, in `RosterUpdates.maySendOutsideGroup`. A national replica gives an uncommitted roster to other nodes than its peers only if it does not conflict with the last published one.
One that started without a Raft term first waits until it has caught up, which needs peers that accept its roster. A replica also stores a pending roster in `roster.pending`, and knows it from its next start.

A new regional machine had the same effect on restarted sites, as a model developer showed. It now also waits until it has caught up.

**Rejected.** Comparing at the receivers. Key holders have no copy of a pending roster, which would need a new message, and a node that was down has none either.

**Cost.** Two more fsynced files on each national replica for a roster that is published in a round. `enrol install --now` on an emptied replica that has not caught up reaches the other nodes only through its peers.

**Open.** By the code, a new regional machine still gives such a roster to peers that are in no paid round, and to its sites if it is the region's only replica. `RosterChangesTest.replicaCannotDeliverAnUnpublishedRoster` stays expected to fail.
A national replica that was down during the publication also has nothing to compare with until it has caught up.

**Tests.** In `DiscardedDraftTest`: `newNationalMachineSendsItsRosterOnlyToItsPeers`, `emptyRegionalReplicaSendsItsRosterOnlyToItsPeers`, `restartedReplicaSendsARosterThatConflictsWithThePendingOneOnlyToItsPeers` and `restartedReplicaKnowsThePendingRosterBeforeItReadsItsLog`.
