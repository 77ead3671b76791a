# A new leader issued a spec before its first check of the disks

**Found by** a model tester, who filled all national disks, paused one follower and restarted the leader.

**Symptom.** In 2 of 3 runs, 30 sites paid under a spec that was issued over 40 s into the outage.

**Cause.** The restarted replica's own probe passed, so it became the leader. Its first check then waited 5 s for the paused peer, and it acted meanwhile.

**A wrong guess.** The first fix probed the own disk at start-up, on the assumption that this probe would fail. The tester's script failed twice with it, and its log showed the passed probe.

**Fix.** A leader issues no spec, and a region's leader checks in no site, until a check has ended in its term. A working majority ends the check, so a failover beside a silent peer waits only for the probes.

**Test.** `FailingDisksTest.newLeaderIssuesNoSpecWhileItsFirstDiskCheckAwaitsASilentPeer`. The regional half has no test of its own.
