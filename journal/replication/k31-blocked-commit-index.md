# A leader that could not write `commit-index` was never replaced

**Found by** a model tester, in the change that [added the file to groups with peers](k01-unverifiable-disk.md). Writes to only that file blocked on a leader.
The national group then served no version, and a region lost every round. The leader answered `/readyz` with 200.

**Cause.** The thread that applies entries writes the file before the operation that `WorkMonitor` times. The disk's probe uses another file, and succeeded.

**Fix.** The write is a timed operation. After 10 s it fails the `WORK` step, and the leader transfers its leadership.

**Cost.** None.

**Test.** `FailingWorkTest.leaderThatCannotWriteItsCommitIndexIsReplaced`.
