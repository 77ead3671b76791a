# A region that was recreated with other replica ids was never dialled

**Found by** a model tester. Roster 2 removed a region, and roster 3 added it with a new replica id. Running nodes went from roster 1 to 3. Neither its sites nor the national tier reached it until they restarted.

**Cause.** A `GroupClient` reads its replica ids once. Its owners replaced it only if the region's id changed or disappeared.

**Fix.** A client is obsolete once the roster lists other ids for its group. Its calls then fail at their next retry, and `RegionClient` and `RegionClients` create a new one. Changing the ids inside a client was rejected, since its leader's term belongs to the old group.

**Test.** `RosterChangesTest.runningNodesReachARegionThatIsRecreatedWithOtherReplicaIds`.
