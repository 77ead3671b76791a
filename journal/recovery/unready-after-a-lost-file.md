# One lost file kept the national replicas unready

**Found by** a model tester who read the code (`unready_after_lost_file.py`).

**How it shows.** After a national recovery, an old manifest was deleted on every node. A restarted follower did not become ready, and `status` listed all three replicas as unfinished.

**Cause.** Two conditions of readiness wait for a file that no fetch can return: `RecoveryStatus.hasRecoveredFiles`, and `PayloadBacklog.hasAllPayloads`, which applies without a recovery too. A leader records a loss only when it checks every version's files, as at its start.

**Tried.** Excusing, in the first condition, a file that every peer has denied having. The second still failed, so the change was withdrawn. Excusing it there too would remove the sign of the loss.

**Fix.** After a failed fetch, the leader searches for versions with absent files. If every peer and region denies having them, it repeats its recovery between two rounds, which records the loss as at a start. It waits while any node is silent, since that recovery would stop training.

**Test.** `RegionalCopiesTest.fileThatNoNodeHasKeepsNoRestartedReplicaUnready`.

**Cost.** While a file is absent, the leader checks the existence of every version's files, with a backoff from 5 s to 20 minutes.
