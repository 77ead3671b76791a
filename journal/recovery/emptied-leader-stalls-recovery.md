# One emptied national replica stalled a recovery if it became the leader

**Found by** a model tester. With one of three regions down, it restarted all other aggregators, one national replica with an empty disk. That replica was elected during the recovery.
`latest` answered 503 until the third region returned, and `waive` required `--accept-data-loss`. No data was lost.

**Cause.** `NationalRecovery.createQuorum` took the leader's own `DataLossMarker` as evidence of a loss, although the leader had the log of two intact peers. Restarted regions are unconfirmed,
so `RecoveryQuorum` needed every region.

**Fix.** The leader's marker is no evidence once a majority of the group has answered, in the current term, that it has no marker. That majority has a copy of every committed entry, and the start-up fence keeps it.
A silent peer does not count as intact. A leadership transfer to an intact peer was rejected: it reaches the same decision, after one more election.

**Cost.** If that majority has plain copies of old disks, the leader's marker no longer reveals the loss. It did so only when that replica happened to lead.

**Tests.** `RecoveryMajorityTest.emptiedLeaderWithIntactPeersNeedsOnlyAMajority`, and for the limit `emptiedLeaderWithAnEmptiedPeerNeedsEveryRegion`.
