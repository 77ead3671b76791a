# The fence could be overridden on a restored disk

**Found by** a model tester. With one replica down and one lagging, a third was restored and started with `--override-fence`. The national tier lost 27 versions' weights, and a region lost 8 of 8 receipts.

**Cause.** Only an empty or damaged log was marked `stale`.

**Fix.** `restore` writes the marker. The regional case used a plain copy, so a replica also records the inode and creation time of its `format` file, which no file copy preserves, and writes the marker if they differ. The change time was rejected, since `chown` alters it.

**Cost.** A current directory that was copied to another disk cannot override the fence until it has caught up.

**What remains.** A block-level snapshot equals the disk as it was, bit for bit, so nothing on it can show its age. The same holds for a file copy made before 0.4.0. `OldDiskTest.overrideLosesEntryWhoseOnlyCopyIsDown` shows the loss.

**Tests.** `OverrideFenceTest` with `COPIED_DIRECTORY`, `BackupFaultsTest.restoredReplicaIsStale`.
