# A national outage used up a paid round's deadline

**Found by** a model tester, who cut the national replicas off from each other from just after a spec until after its deadline.

**Symptom.** All 30 sites paid. As the partition healed, the regions sealed before the uploads, and the round was refused with `BELOW_FLOOR`. Killing the replicas for as long saved it.

**Cause.** No payload leaves a site without a national leader, but only a recovery extended the round's timeouts.

**Fix.** They are also extended after over 5 s without a leader, or with a paused one. A shorter failover extends nothing, so frequent ones cannot keep a round open.

**Cost.** A site that hangs is awaited for up to `grace` after each such outage.

A second model tester paused all three replicas. A follower then handled a buffered heartbeat before it won, and saw no outage. `OutageDetector` also remembers a gap that has just ended.

[Two further cases](isolated-leader-announced-the-deadline.md) were fixed later.

**Tests.** `NationalOutageTest` pauses a leader's process. `OutageDetectorTest` has the elections.
