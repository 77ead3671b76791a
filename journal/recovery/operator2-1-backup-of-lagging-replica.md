# A backup of a lagging replica succeeded

**Found by** a model tester, on 0.4.0.

**How it showed.** `backup --verify` exited with 0 on a national follower whose Raft port was partitioned, without 164 of 169 served versions.
On a rolled-back replica that waited at the fence, `--keep 1` also deleted the complete snapshot.

**Cause.** The backup tested only for the files `stale` and `chain-unconfirmed`. An isolated or fenced replica has neither.
Pruning and `restore` also took the newest snapshot for the most complete one.

**First fix.** The backup asked a national replica for its state, and exited with 1 while that was `isolated`, `starting` or `refused`. It missed a replica that was regional, stopped or silent,
and one whose `disk failed` hid its isolation. Its review found a regression too: a follower is `starting` while a file is lost on every replica, which ended all of its backups.

**Fix.** The backup asks every replica of the group before the copy, and compares the copied log with their versions and rounds. For that, a regional replica now answers `GetStatus` to its own group.
If no leader answers, it compares the log with the earlier snapshots' logs. An outdated snapshot is saved, since it may be of the last disk, but the exit status is 1 and nothing is pruned for it.
Pruning always keeps the furthest snapshot and the one with the most served versions, and `restore` selects the furthest.

Snapshots are ordered by generation, served versions and round, and only then by term and index. A restore lowers the last two, but raises the generation.

**Rejected.** A marker file for isolation would outlive a stop, and forbid a backup of the last disk. A position stored in each snapshot would be missing from those of earlier releases.
Comparing log indexes with the peers' would fail every stopped replica after an election, although it has every version.

**Cost.** Up to 10 s if a replica does not answer, and 30 s before the failure for one that lags. `backup` and `restore` replay each snapshot's log. Up to two snapshots are kept beyond `--keep`,
and those with an unreadable log until a leader confirms a new one. The last replica of a group without a quorum must be stopped for a backup.

**A stopped group.** If no replica answered and no earlier snapshot was further, the backup of an old disk still exited with 0. No file can show that a disk is current: its peers may have run again after it stopped.
A model tester got the same result from a running replica whose certificate had expired, so that no peer answered it.
So in a group of several replicas, exit status 0 now needs a leader's answer. Without one, the backup saves, prunes and verifies as before, and then exits with 1. It waits up to 30 s for a leader if any replica answers.
The cost is that status for the current disk of a stopped group, and beside a regional leader of 0.4.0, which refuses the status request. A group of one replica has no other disk, and needs no leader.

**A region reported version 0.** A model developer suspected that. `latest_version` was read from the national tier's field, so a regional backup compared only rounds, and missed a version that was served after the round's opening. Both sides now use `WitnessPolicy.getServedCount`.

**Tests.** `LaggingBackupTest`, with `olderDiskOfAStoppedGroupFailsWithoutAFurtherSnapshot` and `stoppedRegionalReplicaThatLacksAVersionFails`, and `SnapshotRankingTest`.
