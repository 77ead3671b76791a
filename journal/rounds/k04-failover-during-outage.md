# A failover during a region's outage voided its receipts

**Found by** a model tester, while testing the fix in [k04-silent-region-receipts.md](k04-silent-region-receipts.md).

**Symptom.** A region had given 3 of its 10 sites a receipt. It was cut off from all of them for 40 s, and its leader restarted meanwhile. When the first sites reconnected, it refused the round with `REGION_TOO_SMALL`, 9 minutes before the deadline. All 10 had paid.

**Cause.** `FailureDetector` measured its own outage from the last message that it had received. A leader that had received none saw no outage, so the first site to reconnect made all the others absent.

**Fix.** The outage also counts from the start of the term, and covers the children that the leader has never heard. Its end also restarts their short timeout: with only the 30 s restarted, the region sealed at the eighth site, 0.1 s before the last two paid releases arrived. Restarting the timeouts at each election was rejected: frequent elections would then keep a dead site awaited.

**Cost.** A leader that hears nobody in its first 10 s awaits a needed child for 30 s from its first message, instead of from its election. After any outage, a dead child is awaited for its short timeout again.

**Tests.** `FailureDetectorTest.leaderElectedDuringAnOutageStartsTheAbsenceTimeoutAtItsEnd` and `childIsSilentOnlyOneTimeoutAfterTheLeadersOwnOutage`.
