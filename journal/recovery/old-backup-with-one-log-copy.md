# A snapshot of 0.3.0 has one copy of its log

**Found by** a model tester. One flipped bit in that copy makes `restore` refuse the snapshot.

**Cause.** Release 0.3.0 stored no `duplicates/`, and only `backup --verify` added them to earlier snapshots.

**Fix.** Every `backup` of a replica now adds them, so the first one after the upgrade protects all snapshots.

**What remains.** Damage before that backup has no fix: no other file has the log's bytes, and a hash cannot restore them. The entries before the damage would be an older state, which an earlier `--snapshot` also gives.
The national group then recovers the later records, and recent files, from the regions.

A search for one flipped bit could satisfy the test, but was rejected: disks lose whole sectors, whose entries no checksum can rebuild.

**Without any intact log.** A model developer noted that snapshots share their closed segments, so one damaged object could make `restore` refuse them all, and with them every version's intact files.
It now restores a national snapshot without its log in that case, and exits with 1. The recovery takes the records from the regions, and [finds the files](files-deleted-during-a-recovery.md) on that disk.
The national tier's copy of the spend is lost, as after a restore without a backup. `IncompleteBackupTest.backupWithoutAnIntactLogSuppliesTheFiles` shows it.

**Cost.** Each backup hashes the earlier snapshots' logs, and exits with 1 if one is damaged.

**Tests.** `BackupFaultsTest.backupAddsSecondCopyOfAnEarlierSnapshotsLog`, and `snapshotWithoutDuplicatesSurvivesDamageToItsLog`, which is expected to fail.
