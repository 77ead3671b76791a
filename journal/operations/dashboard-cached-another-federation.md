# The dashboard showed another federation's evaluation and weights

**Found by** a model tester, in Chromium. After a second trial federation on the same ports, the page showed the first one's evaluation, and its link gave the first one's weights.

**Cause.** A numbered version had `max-age=31536000, immutable`, but its URL names no federation.

**Fix.** It has `no-cache`, so a cache revalidates it by its entity tag, which holds a hash. The page adds the version's time to both URLs, which bypasses what a browser kept from earlier releases.
It also reloads the evaluation when that time changes, since a tab may stay open across both federations.

**Cost.** A caching proxy sends one conditional request for each read, and cannot answer while the replica is down.

**Test.** `ReadApiTest.bothTiersServeTheSameVersionsAndLatestFailsWithoutTheNationalTier`.
