# The ledger omitted a trainer that outlasted its round

**Found by** a model tester, whose own trainer hung under the patient unit. The region waited until its deadline, but `ledger` and `privacy report` had no warning.

**Cause.** Training times out one `deadline` after its own start, so the round's close interrupts it first. Only a decline set the note.

**Test.** `TrainerOverrunTest.notesTrainerThatOutlastsItsDurationAndRound`.
