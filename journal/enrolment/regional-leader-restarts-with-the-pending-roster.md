# A regional leader that restarted with the pending roster lost its receipts

**Found by** a model tester, who published a roster during a round, installed it on a region's replicas, and restarted each when `status` called that safe.

**Symptom.** The new leader refused the round's spec until the deadline. Nine releases were wasted, and the version came 75 s late.

**Cause.** A running replica defers an installed roster, but a start used it at once. A spec is verified only against the current roster.

**Fix.** The replica stores the deferral, at its next poll or as it stops. Its next start keeps the round's roster for 30 s, in which it rejoins its group, and then until that round ends.
The national tier's `roster.pending` could not be reused: it also marks a roster as published, which a region cannot know.
Deferring at every start was rejected, since an administrator who installs a roster on a stopped replica may need it to rejoin.

**What remains.** That installation on a stopped replica, a kill within 3 s of an installation, and a roster that changes the regional or national replicas.

**Test.** `RosterAnnouncementTest.regionalLeaderThatRestartsWithThePendingRosterCostsNoRound`.

`RosterAnnouncementTest.regionalLeaderKeepsTheRoundsRosterAfterAnOfflineInstallation` is the expected failure for the stopped replica.
