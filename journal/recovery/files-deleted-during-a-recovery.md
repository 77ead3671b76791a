# A national replica deleted a version's files during a recovery

**Found by** a model developer, while it looked for what an [admitted old disk](../replication/k01-unverifiable-disk.md) can lose.

**How it showed.** A national disk had a version's files without its record. While the recovery waited for a region, the replica deleted them, 15 s after its start. The record that the recovery then added could have lost its last files.
A follower's backup can be such a disk, since files are pushed before their entry. So can a disk whose last entries the restored group has replaced.

**Cause.** Deletion trusted the applied state as soon as a leader existed. A national state is complete only once a term is confirmed.

**Fix.** Until its first confirmed term, a national replica keeps every complete payload that it had at its start. The recovery fetches them by hash. Afterwards the state protects the files of every record, lost versions included.

At first any failed read or write ended that protection, so that a full disk could free space. A model tester then made one file unreadable, and 644 of 645 were deleted. The exception is gone: an operator can add space, and cannot replace a last copy.

**Cost.** The last round's summaries stay on the disk until the recovery ends. A national replica that starts with a full disk may need its operator to free space.

**What remains.** A version whose record no answering region has is unknown to the group, and its files are [quarantined](../replication/failed-read-taken-for-loss.md) after the recovery.

**Test.** `IncompleteBackupTest.filesAheadOfTheLogAreKeptUntilTheRecoveryEnds`.
