# A leader that restarted with the pending roster refused a paid round

**Found by** a model tester, as the rest of [an earlier bug](roster-installed-in-a-round.md). 0.4.2 has it.

**Symptom.** A roster was published and installed during a round. After a restart and a failover, the round was refused: "roster 2 was installed during the round".

**Cause.** A replica started with the installed roster, which could have overwritten its only copy of the round's. By the code, a running one also adopted it whenever it had no leader, as in any election.

**Fix.** A national replica stores its current roster along with `roster.pending`. If the configured roster is the pending one or its ancestor, it starts with the stored one, as it would without the installation.
`RosterWatcher` waits with that roster for 30 s after it last saw the round. The log activates it when the round ends.

An earlier start-up rule [brought a draft back](refused-roster-spreads-from-a-new-machine.md). This one selects only an ancestor of the configured roster, and only for a bounded time.

**Cost.** A replica that restarts after that round has ended uses the older roster until it reaches a peer or its log, for at most 30 s.

**Open.** The replica still starts with a roster that it did not see published, or that changes a national replica. The older one may list a revoked peer, deleted keys or a dead address,
and such an installation is how a group without a leader is repaired. `RosterAnnouncementTest.nationalLeaderThatStartsWithAnUnpublishedRosterCostsNoRound` is expected to fail.

**Tests.** `RosterAnnouncementTest.nationalLeaderThatStartsWithThePendingRosterCostsNoRound`, `RosterWatcherTest.pendingRosterWaitsWhileAnElectionHidesTheRound` and
`DiscardedDraftTest.replicaStartsWithAPendingRosterOnlyIfItIsUrgentOrChangesItsGroup`.

A second model tester found two faults in this fix. In both, a replica answered a revoked operator whom 0.4.2 refused.

| Fault | Fix | Test |
| --- | --- | --- |
| The 30 s without a leader never ended, since the replica still reported its stored round. | After a restart, the round counts only while there is a leader. Applying that to every replica let a 42 s outage refuse a paid round, as a third tester showed. | `RosterWatcherTest.onlyARestartedReplicaAdoptsAPendingRosterWithoutALeader` |
| A replica started with an urgent roster. After a later installation, its next start returned to the round's roster. | It stores the roster with which it starts. | `RosterAnnouncementTest.restartDoesNotReturnFromARosterThatWasUrgentAtThePreviousStart` |
