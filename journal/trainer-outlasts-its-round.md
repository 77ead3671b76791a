# The ledger omitted a trainer that outlasted its round

**Found by** a model tester, whose own trainer hung under the patient unit. The region waited until its deadline, but `ledger` and `privacy report` had no warning.

**Cause.** Training times out one `deadline` after its own start, so the round's close interrupts it first. Only a decline set the note.

**Fix.** Training that is interrupted after the training duration is logged, and noted as `TRAINING_FAILED`. A new kind of note would be unreadable for 0.4.0. An earlier close shows the region
nothing, and is not noted. The site starts no retrial, so a trainer that hangs again also delays the next round.

**Test.** `TrainerOverrunTest.notesTrainerThatOutlastsItsDurationAndRound`.
