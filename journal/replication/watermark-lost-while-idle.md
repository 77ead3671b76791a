# An idle region could not restart after a national recovery

**Found by** a model tester: 2 of 3 intact regional replicas elected no leader.

**Cause.** The regions' watermarks are lost with the national log. A leader stored its watermark only after a commit, and a paused region has none.

**Fix.** A leader that has stored nothing for 3 s reads the register, and stores a missing watermark again. Reacting to the national epoch would avoid the polling, but would not cover the national group's own register at emptied key holders.

**Cost.** One read every 3 s for each idle group; it commits nothing. A majority that restarts before that read still waits for the absent replica.

**Test.** `MajorityRestartTest.idleLeaderReplacesALostWatermark`.
