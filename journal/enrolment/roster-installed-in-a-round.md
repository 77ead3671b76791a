# Installing a roster during a round wasted releases

**Found by** a model tester, who followed the manual: `roster publish`, then `enrol install`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A site's renewal or move was installed while it trained. It paid, and could not deliver. In a region of 8, all lost their release. | Only replicas waited for their round. | A site waits too, while it is connected and its release is undelivered. If its keys or region change anyway, it declines before it pays. |
| A national follower restarted with the installed roster, and the round was refused. | The leader could not tell that roster from an urgent one. | `GetRoster` marks a roster that the replica only started with. Others defer it, as they do a regional replica's. |
| The same with a roster that nobody had published, which a second model tester tried. | A national replica deferred only while a published roster was pending. | It defers in every paid round that has a leader and is not overdue. `GetRoster` also marks an urgent roster, which therefore still passes if it renews its sender's own certificate. |
| With rounds back to back, an install on a running national follower refused the next paid round in 5 of 9 tries by a third tester. | The leader had opened that round before it heard of the roster, and deferred only a roster that the follower had started with. | Any roster that is neither active nor urgent is deferred (`runningFollowerThatAdoptsAnInstalledRosterCostsNoRound`). |
| With rounds back to back, a replica adopted the roster in the next round. | It looked for the round's end every 3 s. | It looks every 100 ms while it waits. This narrows the window, and has no test. |

**Cost.** A site's installed roster can wait for the deadline and `grace`.

**Tests.** `RosterInRoundTest`, `RosterChangesTest.replicaInARoundRecoversTheUrgentRosterOfOneNationalReplica`, and `RosterAnnouncementTest.replicaThatStartsWithThePendingRosterCostsNoRound`.

A restarted replica that becomes the leader in that round has [its own entry](leader-restarts-with-the-pending-roster.md).
