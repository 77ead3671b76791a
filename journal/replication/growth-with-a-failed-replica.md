# One failed replica stopped training while the national group grew

**Found by** a model tester, who killed a follower after publishing a roster with 5 replicas.

**Cause.** A version needs 3 of the 5 listed replicas' signatures at once. A new replica got the log only after every remaining replica had answered, so only 2 could sign. A first new replica that was down also blocked the second.

**Fix.** The leader sends the log to a new replica that answers, and requires every answer only before it admits that replica as a voter. The conditions of a change of the voters are the same, so `verification/membership.cpp` is unchanged. Admitting without the failed replica was rejected: that model shows a lost entry if a replica lacks the roster.

**What remains.** Only one new replica gets the log at a time, so a growth by more than two can still wait. A shrinking group stalls if a remaining replica is down, since the removed ones are cut off while they still vote; keeping them would need an exception in the trust rules. If every old replica returns to a disk from before a growth, they ask no new replica. Neither was attempted, and `MembershipTest` has an expected failure for each.

**Tests.** `MembershipTest.newReplicaReceivesTheLogWhileAVoterIsDown` and `newReplicaJoinsWhileAnEarlierNewOneIsDown`.
