# One emptied national replica stalls a recovery if it becomes the leader

**Open.** With one of three regions down, a model tester restarted all other aggregators, one national replica with an empty disk. That replica was elected during the recovery. `latest` answered 503 until the third region returned, and `waive` required `--accept-data-loss`. No data was lost.

`NationalRecovery.createQuorum` takes the leader's own `DataLossMarker` as evidence of a loss, although the leader has the log of two intact peers. Restarted regions are unconfirmed, so `RecoveryQuorum` needs every region.
No fix was tried. The leader could transfer its leadership to a peer without the marker.

`RecoveryMajorityTest.emptiedLeaderWithIntactPeersNeedsOnlyAMajority` expects the failure.
