# A transfer to a cut-off peer left no leader for 12 s

**Found by** a model tester, once. In one process, with the target isolated, 4 of 12 transfers took 12.3 to 13.0 s and two terms. The others took 5.5 to 5.9 s.

**Cause.** After 3 s the leader stopped its heartbeats, but told polling peers for 2.2 s more that it led. It then did not count as a voter until Ratis made it a follower.
By then the third replica's fallback timer had fired too, so both could stand in one term. Without the target, that split vote cost a further timeout.

**Fix.** The quorum of a term expires at that term's end, and its leader then reports the leader as lost. The third replica stands at once, about 2 s before any fallback timer.

**Cost.** None.

**Test.** `LeadershipTest.thirdReplicaWinsNextTermAfterTransferToIsolatedPeer`.

## Not fixed: a paused candidate

If a forced election outlasts Ratis's timeout, Ratis 3.3.1 repeats it in the next term without a pre-vote. It stores that term before it calls the transport, and calls no code of ours between the two rounds. A pause also stops any watchdog.

| Option | Why not |
| --- | --- |
| Time out the vote requests on another thread | It would pass the test, which blocks only those requests, but not a real pause. |
| Never force an election | Voters refuse a pre-vote for 2.5 s after a heartbeat, which would delay every failover. |
| Clear `LeaderElection.skipPreVote` by reflection | That field is private and final, and its thread has already started. |

The fix belongs in Ratis. The cost stays one more election, and `ForcedElectionTest.pausedCandidateDoesNotDeposeAHealthyLeader` an expected failure.
