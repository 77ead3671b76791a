# `doctor` passed records that the site declined

A model tester found this while retesting the rule that a site declines from any change of its records.

An unsandboxed trainer read a SQLite database in its records directory. The temporary `-wal` file changed the directory in every trial, so the site
never released. Its log said only "no valid records", and `doctor` exited with 0. It also passed a CSV file that a writer held open.
The cause: `doctor` ran the trial without the monitor's two conditions, and the monitor discarded such a trial silently.

`doctor` now fails on either condition, and the monitor logs the cause. Ignoring a directory's own change time was rejected: it is the only
sign of a file that the trainer read and that was withdrawn in the same run. The cost: `doctor` fails during an export. Test: `DoctorRecordsTest`.

## Still open

`truncate(2)`, or setting only the modification time, makes inotify report a write that no close follows. The site declines for free until
the next export, a `touch` or a restart. Counting opens does not tell this from a stalled writer: inotify merges equal events, and misses a descriptor
that is older than the watch. A timeout would accept a stalled export. `RecordsMonitorTest.modificationWithoutADescriptorHasNoWriter` expects the failure.
