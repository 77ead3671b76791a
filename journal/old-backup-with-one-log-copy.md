# A snapshot of 0.3.0 has one copy of its log

**Found by** a model tester. One flipped bit in that copy makes `restore` refuse the snapshot.

**Cause.** Release 0.3.0 stored no `duplicates/`, and only `backup --verify` added them to earlier snapshots.

**Fix.** Every `backup` of a replica now adds them, so the first one after the upgrade protects all snapshots.

**What remains.** Damage before that backup has no fix: no other file has the log's bytes, and a hash cannot restore them. The entries before the damage would be an older state, which an earlier `--snapshot` also gives.
The national group then recovers the later records, and recent files, from the regions.

**Cost.** Each backup hashes the earlier snapshots' logs, and exits with 1 if one is damaged.

**Tests.** `BackupFaultsTest.backupAddsSecondCopyOfAnEarlierSnapshotsLog`, and `snapshotWithoutDuplicatesSurvivesDamageToItsLog`, which is expected to fail.
