# A faulty-site search refused healthy rounds during an outage

**Found by** a model tester. A region stopped during a search, and left exactly the floor of healthy sites. Four rounds in a row were refused, at no cost, with `BELOW_FLOOR`.

**Cause.** The search counted its spare sites among those of earlier rounds, and each refusal only halved the exclusions.

**Fix.** The exclusions are also limited to the sites above `min_sites` that the regions' current check-ins allow. A disconnected region counts in full until it is silent or has missed a round,
so a failover does not pause the search. Excluding nobody after a refusal was rejected: with the faulty site online, every second round would fail and be paid for.

**Cost.** None. An excluded site does not check in, so one that is also offline still counts as available, and the halving remains for that case.

**Test.** `EarlySpecTest.faultSearchExcludesOnlyTheSitesThatAnOutageLeavesAboveTheFloor`.
