# A restored follower's dashboard showed an old version

**Found by** a model tester, as a lead. On 0.4.2, a restored follower whose Raft port was unreachable showed version 0 as the latest, after version 12.

**Cause.** The leader's status decided whether the version was known, but the number came from the follower's state. Both the dashboard and `status` also showed a backup's time beside an unknown version.

**Fix.** The number and the time come from the leader, and are unknown at a replica that has not caught up.

**Tests.** `LeaderHealthTest.followerWithoutRaftLinksIsNotReadyAndItsPeersAreUnsafe` and `DashboardTest.restoreLowersNeitherTheLatestVersionNorARemovedSitesSpend`.
