# A regional failover stalled a national restore

**Found by** a model tester. With one of three regions down, it restored the national group, and restarted another region's leader while that group was down.
`status` had called that restart safe. `latest` answered 503 until the third region returned, and `waive` required `--accept-data-loss`. No data was lost.

**Cause.** `WitnessService.readChain` confirmed a chain only in the term that stored it, so an election discarded the confirmation, although a majority of the region kept running.
A recovering group sends no chain, so `RecoveryQuorum` needed every region.

**Fix.** Regional replicas run the national tier's `ContinuityProbe`: a term is confirmed by a peer that has confirmed it, or by a majority of processes that have confirmed any.
The argument of the national failover applies unchanged. `ReadChain` waits for the term's first probe. A probe can fail and succeed later, so a waiting recovery asks
the unconfirmed regions again every 30 s. Only a confirmed answer replaces the first one, which may have records that its region has lost since.

A flag in the Raft heartbeats was rejected. It shows that one process kept running, and that process may have lagged behind two disks that were then rolled back.

**Cost.** Regional replicas serve `GetConfirmedTerm` to their peers, and keep one more connection to each. An unconfirmed replica calls its peers every 100 ms.
0.4.0 does not answer, so a region keeps its confirmation across an election only once a majority of it is upgraded.

**Tests.** In `RecoveryMajorityTest`: `restoreNeedsOnlyAMajorityAfterARegionalFailover`, `restoreCountsARegionThatIsConfirmedAfterItsFirstAnswer`, and for the limit
`restoreNeedsEveryRegionAfterARestartOfARegionalMajority`.
