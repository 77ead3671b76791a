# The storage probe missed `models/`, `trainer/` and `spend.hwm`

**Found by** a model tester. The floor needed all 9 sites, and one site's `models/` or `trainer/` became read-only. From 31 s later, the others paid for both observed rounds, and no version was saved.

**Cause.** The probe wrote only the outbox and the ledger. It passed, and so also cleared each round's failure.

**Fix.** The probe does what a round does to each path.

| Path | Probe |
| --- | --- |
| `trainer/`, `models/` | Writes and deletes a byte. Like a round, it does not fsync there. |
| `models/` after a failed download | Also empties the cache, and requires the model's space. A byte would pass beside an unreadable or undeletable file. |
| `spend.hwm` | Replaces it atomically with the same entry, under the ledger's lock. Before the first release, it writes a temporary file beside it. |

The entry comes from memory, so an unreadable mark is repaired, and excludes no site. It is noted before each write, so that a write of unknown outcome cannot make the probe lower the mark.
No probe counts during training, and none touches a run's own directory, so the check-in does not depend on a record.

**Cost.** Two more fsyncs in each probe. A kill during one can leave a small `.tmp` file in the data directory.

**Tests.** In `StorageMonitorTest`: `idleSiteWithdrawsItsCheckInIfOnlyOnePathFails`, `siteThatCannotDeleteAnOldModelDoesNotCheckInAgain` and `siteWhoseModelDirectoryFailsDoesNotCheckInAgain`.
The last would now have polled for 30 s. It instead opens a second round, which forces a probe, and checks every report since the failure.
