# The storage probe missed `models/`, `trainer/` and `spend.hwm`

**Found by** a model tester. The floor needed all 9 sites, and one site's `models/` or `trainer/` became read-only. From 31 s later, the others paid for both observed rounds, and no version was saved.

**Cause.** The probe wrote only the outbox and the ledger. It passed, and so also cleared each round's failure.

**Fix.** The probe does what a round does to each path.

| Path | Probe |
| --- | --- |
| `trainer/`, `models/` | Writes and deletes a byte. Like a round, it does not fsync there. |
| `models/` after a failed download | Also empties the cache, and requires the model's space. A byte would pass beside an unreadable or undeletable file. |
| `spend.hwm` | Writes a temporary file beside it, and repeats a write of the mark that has failed. |

The first version rewrote the mark from memory. A model tester mounted a newer volume under a running site, and the probe lowered that volume's mark (`probeKeepsAHigherMark`).
So a fault of that one file now shows only at the next release.
No probe counts during training, and none touches a run's own directory, so the check-in does not depend on a record.

**Cost.** One more fsync in each probe. A kill during one can leave a small `.tmp` file in the data directory.

**Tests.** In `StorageMonitorTest`: `idleSiteWithdrawsItsCheckInIfOnlyOnePathFails`, `siteThatCannotDeleteAnOldModelDoesNotCheckInAgain` and `siteWhoseModelDirectoryFailsDoesNotCheckInAgain`.
The last would now have polled for 30 s. It instead opens a second round, which forces a probe, and checks every report since the failure.
