# K35: restarts of national leaders stopped all rounds

**Found by** a model tester. With a leader restarted every 20 to 36 s and a period of 50 s, no round opened.

**Cause.** A replica took the time at which it replayed an opening for the time of that opening. Each new leader also began `grace` again, so frequent failovers could
hold a round with a dead region open without end.

**Fix.** Raft heartbeats carry the round's age, and the time for which its phase has had a leader (`TimerExchange`). A follower keeps the earlier opening time. A successor continues the
grace period, less 5 s in which its children find it. A stored wall-clock time was rejected, since no round may depend on one.

When a whole group restarted, no replica knew the age, so restarts more frequent than the period still stopped all rounds. Each national replica now stores the age (`RoundAgeRecorder`).
Within one boot, the monotonic clock also counts the downtime. The stored age applies only to an ended round, so an outage uses up no paid round's deadline.

**Cost.** About 20 bytes in a heartbeat, and one small fsynced write every 5 s at each national replica.

**Tests.** `SlowLinksAndRestartsTest.restartedNationalReplicasContinueThePeriod` and `restartOfTheWholeNationalGroupContinuesThePeriod`.
