# A restored leader briefly reported its backup's version

**Found by** a model developer, who looked for [the dashboard's mistake](dashboard-version-of-a-lagging-follower.md) elsewhere. On 0.4.2, after a national restore with one silent API port, `status` showed version 4, and version 12 had been served.

**Cause.** A leader reported a recovery only after the probe of its peers had failed, which takes up to 2 s. Reads already waited.

**Fix.** A leader that has confirmed no term since its start reports the recovery too.

**Test.** `LeaderHealthTest.leaderReportsNoLatestVersionWhileItsFirstTermIsUnconfirmed`.
