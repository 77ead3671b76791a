# The dashboard showed a backup's figures

**Found by** a model tester, who restored the national group.

| Symptom | Cause | Fix |
| --- | --- | --- |
| During the recovery, "Latest model" fell from version 13 to 4, with a download link. | The card used the replica's own state. | It is unknown whenever `status` says so. |
| The budget card showed an epsilon of 2.64, and a removed site's ledger 3.57. | Only listed sites had an upper bound for lost rounds. | Removed sites count with theirs. |

**Cost.** A site that was removed before the lost rounds counts as if it had paid for them.

**Test.** `DashboardTest.restoreLowersNeitherTheLatestVersionNorARemovedSitesSpend`.
