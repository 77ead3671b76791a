# The fence could be overridden on a restored disk

**Found by** a model tester. With one replica down and one lagging, a third was restored and started with `--override-fence`. The national tier lost 27 versions' weights, and a region lost 8 of 8 receipts.

**Cause.** Only an empty or damaged log was marked `stale`.

**Fix.** `restore` writes the marker. The regional case used a plain copy, so a replica also records the inode and creation time of its `format` file, which no file copy preserves, and writes the marker if they differ. The change time was rejected, since `chown` alters it.

**Cost.** A current directory that was copied to another disk cannot override the fence until it has caught up.

A copy made before 0.4.0 has no such record. So a replica also writes the marker when it raises an older format, and the first start after such an upgrade cannot override the fence.

**No fix for a block-level snapshot.** It equals the disk as it was, bit for bit. Take one execution in which the replicas stop at the snapshot, and one in which this replica and the absent one commit another entry before the rollback.
The running replicas see the same disks and messages in both. The option exists to continue in the first, so it continues in the second, where no running replica has the entry. Only the removal of the option avoids that, and an empty replacement of the absent replica would lose the same entry.
`OldDiskTest.overrideOnAVolumeSnapshotKeepsCommittedEntries` stays an expected failure.

The absent replica used to be overwritten if it returned with just that entry. Its [stored commit index](../replication/k01-unverifiable-disk.md) now gets it refused, so its log and files survive.

**Tests.** `OverrideFenceTest` with `COPIED_DIRECTORY` and `FORMAT_3_DIRECTORY`, `OldDiskTest.diskWithEntryThatOverrideLostIsRefused`, `BackupFaultsTest.restoredReplicaIsStale`.
