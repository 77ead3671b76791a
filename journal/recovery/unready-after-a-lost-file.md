# One lost file keeps the national replicas unready (open)

**Found by** a model tester who read the code (`unready_after_lost_file.py`).

**How it shows.** After a national recovery, an old manifest was deleted on every node. A restarted follower did not become ready, and `status` listed all three replicas as unfinished.

**Cause.** Two conditions of readiness wait for a file that no fetch can return: `RecoveryStatus.hasRecoveredFiles`, and `PayloadBacklog.hasAllPayloads`, which applies without a recovery too. A leader records a loss only when it checks every version's files, as at its start.

**Tried.** Excusing, in the first condition, a file that every peer has denied having. The second still failed, so the change was withdrawn. Excusing it there too would remove the sign of the loss. The running leader should instead record it once all peers and regions have denied the file.

**Test.** `RegionalCopiesTest.fileThatNoNodeHasKeepsNoRestartedReplicaUnready`, expected to fail.
