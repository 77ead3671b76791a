# "0 sites checked in" with 7 online

**Found by** a model tester, as a lead.

**How it showed.** With 7 sites online in the only region, `status` and the dashboard said "0 sites checked in".

**Cause.** The refusal printed the number that counts towards the floor, which omits regions with fewer than 8 check-ins, and called it the number of check-ins.

**Fix.** The text names the number for what it is, and states the rule. The region's own row gives its sites. The leader writes the text into the log entry, so replicas of two releases agree. It has no cost.

**Test.** `NationalPolicyTest.refusalDoesNotDenyTheCheckInsOfSmallRegions`.
