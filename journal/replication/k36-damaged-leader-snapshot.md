# A leader's damaged snapshot kept a follower out

**Found by** a model tester. After one bit flipped in the leader's snapshot, an emptied follower stayed `starting`, and kept 90 rejected copies in 150 s.

**Cause.** The leader sent the file without verifying it.

**Fix.** It verifies the file first, and writes a new snapshot from memory if that fails. It does the same when it cannot read a log entry that a follower needs. A follower deletes failed transfers when the next begins. Exiting was rejected: the leader would not start again, and the group would have one whole replica.

**Cost.** One more read of the snapshot for each transfer.

**Tests.** `SnapshotTest.wipedReplicaRejoinsAlthoughLeaderSnapshotIsDamaged` and `wipedReplicaRejoinsAlthoughLeaderLogIsDamaged`.
