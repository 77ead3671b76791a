# The ledger omitted a trainer that outlasted its round

**Found by** a model tester, whose own trainer hung under the patient unit. The region waited until its deadline, but `ledger` and `privacy report` had no warning, and the next round waited too.

**Cause.** Training times out one `deadline` after its own start, so the round's close interrupts it first. Only a decline set the note and started a retrial.
A late result whose round closed before the release was recorded left no trace in the ledger either.

**Fix.** An overrun without a recorded release is logged, noted as `TRAINING_FAILED`, and counted for `SiteTrainingLate`. If the trainer had not finished, the site also declines until a trial passes.
The region has already seen that no release came at the end of the duration, so the declines show it nothing new about that round.

| Rejected option | Reason |
| --- | --- |
| A new kind of note | Release 0.4.0 could not read the ledger |
| A note and a retrial after any interrupted training | A region could close a round early, and learn from the next check-in whether the trainer had finished |

**Cost.** After such a round the site declines, for free, for at least one training duration. A trainer that passes its trial and hangs only on a round's model still delays each round that it joins.

**Tests.** `TrainerOverrunTest`. `reportsALateReleaseToTheMetrics` covers the event behind `SiteTrainingLate`, which had no test.
