# After a national restore, `status` lists a saved round as refused

**Open.** A model tester backed up a national replica during a round, trained on, and restored the group. The round's version was served, but `status` reported the round as refused. A backup between rounds does not show it.

`RecoveryTransitions.skipRounds` refuses the backup's round in progress, even if a recovered record has that round. No fix was tried. One needs a new field in `FinishRecovery`, since earlier entries must replay to the same state.

`RestoredRoundTest.recoveredRoundIsNotListedAsRefused` expects the failure.
