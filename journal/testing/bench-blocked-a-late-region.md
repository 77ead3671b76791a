# `bench` blocked a region that returned after the last round

**Found by** a model tester, with seed 1 of the outage campaign on 0.4.2. Both runs saved every round and broke no promise, but failed because a region never had 3 ready replicas.

**Cause.** The region was down from round 2's spec until the last round's end, and then refused round 2. Its leader reported that as a possible trigger, and waited for the runner.
The runner's scheduler was closed, and dropped the event. A thread dump showed the replica's apply thread in `RunnerConnection.reportTrigger`. No server outside `bench` has that listener.

**Fix.** `FaultInjector` releases every blocked node when the faults end, and each later one at once.

**Test.** `FaultInjectorTest`.
