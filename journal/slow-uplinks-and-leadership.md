# Leader health misjudges slow uplinks

Both faults of the [leader health rule](leader-health.md) are open, and no fix was tried.

## Only the leader's link is slow

**Found by** a model's review. A leader whose link to its children or to the tier above is slow stays the leader, if its links to its peers are fast.

**Cause.** Those steps only succeed or fail, and their trials carry no payload.

**Test.** `TransferPolicyTest.slowUpstreamLinkMovesLeadership` is expected to fail. A delay of 1 s in the trial stands in for the slow link.

## Every replica's link is slow

**Found by** a model tester, who capped each regional replica's link to the national tier. With 1,000,000 values, the leadership moved twice at 1 Mbit/s and 7 times at 400 kbit/s. Both rounds were saved.

**Cause.** The leader's own summary saturates its link, so its trial fails while the idle followers pass. The cooldown of a recent leader does not apply to a failed step.

**Test.** `TransferPolicyTest.equallySlowUplinksDoNotReturnLeadershipToARecentLeader` is expected to fail. It gives the policy the reports that the replicas would send.
A dead link gives the same reports and must move the leadership, so a fix needs a new input, such as the upload's progress.
