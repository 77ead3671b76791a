# A backup of a lagging replica succeeded

**Found by** a model tester, on 0.4.0.

**How it showed.** `backup --verify` exited with 0 on a national follower whose Raft port was partitioned, without 164 of 169 served versions.
On a rolled-back replica that waited at the fence, `--keep 1` also deleted the complete snapshot.

**Cause.** The backup tested only for the files `stale` and `chain-unconfirmed`. An isolated or fenced replica has neither.

**Fix.** Before the copy, `BackupCommand` requests a national replica's status with that replica's identity. It exits with 1 if the replica stays
`isolated`, `starting` or `refused` for 30 s. Rejected: a marker file for isolation, which would outlive a stop and forbid a backup of the last disk.

**Cost.** Up to 10 s if a national replica does not answer. The last replica of a group without a quorum must be stopped for a backup.

**Tests.** `LaggingBackupTest`.

**Still open.** A replica that is stopped, does not answer, or is regional is copied however old its log is, and earlier snapshots are pruned for it.
So is one that reports `disk failed` or `failing`. Comparing the log's position with the newest snapshot's would prevent that pruning, but a restore
also lowers the position, so it needs the history's identity too. That was not tried.
