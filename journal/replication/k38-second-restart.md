# A second clean restart stalled a group with one replica down

**Found by** a model tester. With one of 3 replicas down, another was restarted with SIGTERM, and again before it had caught up. The group then waited for the first.

**Cause.** The first start used up the [restart token](k38-clean-restart.md), and only a replica that had caught up left a new one.

**Fix.** A replica also leaves one if a peer has confirmed the token that it started with: its disk then has everything that it ever acknowledged. If no peer has answered yet, the stop asks first. `verification/restart.pml` has this step.

That passed in one process and failed as separate ones: a signal during the start ended the JVM before the replica was registered for closing. The shutdown hook now waits for the start.

**Cost.** Such a stop can take 2 s longer. One during the start first waits for it, for at most 20 s.

**Tests.** `CleanRestartTest.survivorRestartsAgainBeforeItHasCaughtUp`, `StopDuringStartTest`.

## Not fixed: both survivors stop

Call the absent replica C. In one execution, A and B stop, and start again. In another, their volumes are snapshotted at that stop; they run on, and commit an entry that reaches C; all stop, and both volumes are rolled back.
A and B see the same disks and messages in both, so a rule that starts in the first loses the entry in the second, although C has it.

Tokens that A and B store for each other would be safe only if at most one of them is rolled back. That was rejected: it trades a saved version for availability, and a snapshot of all stopped machines is a common backup.
`--override-fence` lets an operator who knows the disks make that choice. `CleanRestartTest.bothSurvivorsRestartTogetherWithoutTheThirdReplica` stays an expected failure.
