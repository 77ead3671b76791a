# A regional failover stalls a national restore

**Open.** With one of three regions down, a model tester restored the national group, and restarted another region's leader while that group was down. `latest` answered 503 until the third region returned, and `waive` required `--accept-data-loss`. No data was lost.

`WitnessService.readChain` confirms a chain only in the term that stored it, so an election discards the confirmation, although a majority of the region kept running. A recovering group sends no chain, so `RecoveryQuorum` needs every region.
No fix was tried. A new regional leader could inherit the confirmation from peers that kept running, as a national leader does.

`RecoveryMajorityTest.restoreNeedsOnlyAMajorityAfterARegionalFailover` expects the failure.
