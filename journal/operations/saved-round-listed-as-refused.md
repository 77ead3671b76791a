# After a national restore, `status` listed a saved round as refused

**Found by** a model tester. It backed up a national replica during a round, trained on, and restored the group. The round's version was served, but `status` reported the round as refused,
as a critical problem if it was the last. A backup between rounds does not show it.

**Cause.** `RecoveryTransitions.skipRounds` refuses the backup's round in progress, even if a recovered record has that round.

**Fix.** `RoundHistory` corrects the results that `status` and the dashboard show from the recovered records, which also covers states that 0.4.0 stored.
A new field in `FinishRecovery` was rejected: a replica of 0.4.0 would ignore it, and reach another state from the same log.
The backup does not know which regions the version lists, so the corrected result has `is_recovered`, and each region's own result is shown unchanged.

**Cost.** A status parses the recovered records back to the oldest refused round that it shows.

**Tests.** `RecoveryOutcomeTest.statusListsTheRoundOfAMidRoundBackupAsSaved`. `RestoredRoundTest.recoveredRoundIsNotListedAsRefused` read the replicated state, and now reads the shown results.
