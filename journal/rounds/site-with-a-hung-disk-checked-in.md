# A site whose disk hung or failed kept checking in

**Found by** a model tester.

## How it showed

The floor needed all 16 sites. The writes of one site hung between rounds. In rounds that opened more than 32 s later, the 15 others paid 4 times, and each round was refused with `BELOW_FLOOR`, until
[probation](k03-probation.md) began. The same happened if only the fsyncs of `outbox/` or of the ledger's log failed, although the site then declined each round itself.

## Cause

`SiteContext.getReadiness` tested only the directory's permissions and free space. The heartbeats need no disk, so they repeated the last check-in. A `STORAGE_FAILURE` was forgotten with its round.

## Fix

`StorageMonitor` probes the outbox and the ledger every 8 s, and withdraws the check-in after a failure or a step of 20 s. It needs neither the disk nor the ledger's lock for that.
A round's storage failure has the same effect. A probe that passes ends it, and the next opening runs one at once.

No probe counts during the training duration, because a trainer's load on the disk depends on the records.

The cost is about 6 small fsyncs per probe. A process runs at most 4 probes a second, so with more than 32 sites it detects a fault later than 30 s.

## Limits

A fault of only `models/`, `spend.hwm` or the trainer's directory needed [a second fix](storage-probe-missed-three-paths.md). A site whose worker hangs sends no decline, so a region that can spare it still awaits it until the deadline.

A model tester copied an older `ledger.db` over the file of an idle, running site. The next probe corrupted it, as the next round's commit would have: SQLite permits no such copy under an open connection.
The file is refused by name, and `spend.hwm` keeps the total. `restore` refuses a running site.

## Tests

`StorageMonitorTest`.
