# An installed roster never took effect between consecutive rounds

**Found by** a model tester, who installed a national renewal on one follower while rounds ran back to back. After 13 rounds the leader still had the old roster, and the follower was isolated.

**Cause.** The leader declined the follower's roster during a round, and fetched again every 5 s, but the gap between rounds was 0.15 s. Earlier, the key holders' refusal of a paid round had made a gap.

**Fix.** The leader commits such a roster as pending, as `roster publish` does, so the next round opens with it.

**Test.** `RosterAnnouncementTest.runningFollowerThatAdoptsAnInstalledRosterCostsNoRound`.
