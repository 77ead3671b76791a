# "Last included" kept a backup's round

**Found by** a model tester, as a lead. On 0.4.2, a national restore changed a site's last included round from 207 to 5, although that version was recovered.

**Cause.** The history lists a version's sites when its round ends. A recovered record does not list them.

**Fix.** The round is shown as "at least" until the site's next inclusion, if the history lacks a later recovered version. It is unknown if a recovery discarded its version.

The exact round is in the manifests, which can be lost. Storing it would change the log's format, and reading them for each status would make that call depend on the disk.

**Tests.** `DashboardTest.restoreLowersNeitherTheLatestVersionNorARemovedSitesSpend` and `RoundHistoryTest.lastInclusionIsALowerBoundOnlyAfterALostOrDiscardedRound`.
