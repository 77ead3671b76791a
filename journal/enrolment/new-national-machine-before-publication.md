# A new national machine that started too early stopped training

**Found by** a model tester, who started a replacement before `roster publish`, against the manual's order.

**Symptom.** All 7 key holders adopted the new roster, and refused the leader's rounds. Nothing was paid. `status` showed only a replica that was down, and `roster publish` repaired it.

**Cause.** Every national replica gave its roster to the key holders, even one that waited at the fence. Its peers dial its old address, and fetch no roster from a key holder.

**Fix.** A replica sends the holders only a roster that is active in its own state, urgent, or its own as the leader. That covers both `KeyHolders.updateRosters` and `RosterRecovery`.
A group whose certificates have all expired needs no holder to elect a leader, which then sends the roster. In the same scenario no holder adopted the roster and rounds continued; after `roster publish` all 7 had it.

That rule alone would have weakened a national restore. Recovery asks the holders for their rounds as soon as there is a leader, and those that lacked its renewal would have refused it.
So `KeyHolders.fetchRounds` sends the roster to a holder that does not answer, and asks again.

**Cost.** While the national group has no leader, a roster that was installed without `--now` does not reach the holders. After a roster change, each of a recovery's two queries waits 3 s longer for each
of the leader's valid certificates if 3 or more holders hang.

**Tests.** `RosterAnnouncementTest.keyHoldersKeepTheLeadersRosterWhileItCannotFetchAnother` and `recoveryGetsTheRoundsOfKeyHoldersThatLackTheLeadersRenewal`.
