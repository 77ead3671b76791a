# A backup accepted a log whose tail was zeroed

**Found by** a model tester, as a lead.

**How it showed.** With the last entries of a stopped replica's open segment overwritten by zeros, `backup` exited with 0. The snapshot lacked versions that the replica had served.

**Cause.** Ratis preallocates a segment with zeros, so the replay took the damage for the log's end.

**Fix.** The backup reads `commit-index` before the copy, and saves nothing if the copied log ends earlier. It also [compares the log](operator2-1-backup-of-lagging-replica.md)
with the replica's own applied index, its peers' versions and the earlier snapshots.

**Test.** `BackupFaultsTest.logWithZeroedTailIsNotSaved`.

**A refuted lead.** The backup does not require the files of a pending version, but copies those that exist. A version is pending only until it is witnessed, and is not served before that.
If a peer has served it, the comparison fails the backup. `IncompleteBackupTest` restores a pending version without files, both served later and never served.
