# K25: "Healthy" and "safe to restart" were untrue

**Found by** model testers, on separate processes and in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one follower's Raft links cut, all replicas were safe. Restarting the other follower stalled the group. | Readiness was set once, at start-up. | A replica that has heard no leader for 5 s, or whose work fails, is not ready. For a status call, each replica also calls its peers' Raft ports. Every unready replica and failed link is a problem. |
| Restarting a safe key holder lost a paid round. | A key issued after the spec counted as a spare. | Only keys whose hash is in the spec count. Without a national leader the spec is unknown, and no holder is safe. |
| Between rounds, a needed key holder was safe. | Holders that only the operator reached counted as spares. | For a status call, the national leader calls each holder. One that does not answer is `isolated`, a problem, and no spare. |
| Holders on an older roster were `idle`, and a revoked site was `offline`. | Neither fact was read. | Both have a state and a problem. Such a holder is no spare. |
| The end of training was three times too far away. | One backoff was applied to every remaining round. | It delays only the next opening. |
| Sites that caused paid refusals had no last refusal. | A refused round listed only declines. | It also lists the counted sites that had not delivered. Older log entries count no site, so they replay unchanged. |
| A regional failover raised "No site there can train". | Sites that had yet to find the new leader were `offline`. | One heard in the last 30 s is `reconnecting`. |
| "disk failed" was green, and a stale page said "Healthy". | Green was the default. | Only listed states are green, and stale data has an unknown health. |
| A version had another's save time. | The number was the served version's, and the time the newest one's. | Both describe the served version of one state. |

**Rejected.** Comparing applied indexes: an idle group's are equal, and a busy one's never are. The leader's view of its followers misses a cut between two followers.

**Cost.** One empty call to each peer and key holder for a status call, which a silent one delays by 1 s.

**What remains.** The answer describes one moment.

**Tests.** `LeaderHealthTest.followerWithoutRaftLinksIsNotReadyAndItsPeersAreUnsafe` and `keyHolderThatOnlyTheOperatorReachesIsNoSpare`, `FederationStatusTest`, `ProblemsTest`, `RoundHistoryTest`,
`DeliveryFailuresTest.refusedRoundNamesTheSiteThatDidNotDeliver`, `RosterProceduresTest.statusNamesARevokedSite` and `DashboardTest`.
