# Republishing hung while a follower was silent

**Found by** a model tester. With one national follower paused, `model republish` was still running after 90 s and 15 rounds.

**Cause.** For each of four derived files, the leader waited twice for the silent peer before deriving it. The 5 s lease expired, the next round opened, and the commit was refused.

**Fix.** The lease lasts for the whole save, and the leader derives those files without asking its peers. A longer lease was rejected: a replay of a large model can exceed any constant.

**Cost.** No round opens while a version is being saved.

**Test.** `PublishModelTest.republishesBetweenConsecutiveRoundsWhileAFollowerIsSilent`.
