# A segment that could not be deleted prevented the next start

Found by a model tester.

**How it showed.** One `unlink` failed with EIO during a snapshot installation. The replica became ready, and its next start failed with "Found a gap between logs".

**Cause.** Ratis only logs that failure, and loads every segment file at a start.

**Fix.** `LogRecovery` deletes the segments before the last gap that the snapshot covers. Damage in a segment that the snapshot wholly covers counts as such a gap. A gap above the snapshot is still refused.

**Test.** `SnapshotTest.startsWithASegmentThatASnapshotInstallationFailedToDelete`.
