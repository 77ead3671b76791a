# `doctor` passed records that the site declined

A model tester found this while retesting the rule that a site declines from any change of its records.

An unsandboxed trainer read a SQLite database in its records directory. The temporary `-wal` file changed the directory in every trial, so the site
never released. Its log said only "no valid records", and `doctor` exited with 0. It also passed a CSV file that a writer held open.
The cause: `doctor` ran the trial without the monitor's two conditions, and the monitor discarded such a trial silently.

`doctor` now fails on either condition, and the monitor logs the cause. Ignoring a directory's own change time was rejected: it is the only
sign of a file that the trainer read and that was withdrawn in the same run. The cost: `doctor` fails during an export. Test: `DoctorRecordsTest`.

## A write that no close follows

`truncate(2)`, or setting only the modification time, makes inotify report a write that no close follows. The site declined for free until
the next export, a `touch` or a restart. Counting opens does not tell this from a stalled writer: inotify merges equal events, and misses a descriptor
that is older than the watch. A timeout would accept a stalled export.

The kernel counts a file's writers, and grants a read lease only if there is none. `ReadLease` takes one and releases it at once. A running site then reloaded its file after `touch -c -m`
and after `truncate(2)`; before the fix it declined from the first.

A writer that opens the file during the lease signals the site. With the default `SIGIO` the test's JVM died with status 157, so the lease selects `SIGURG`, which is ignored.
That writer waits for the release, or gets `EWOULDBLOCK` if it opens with `O_NONBLOCK`. The lease is tried only on a changed file with such a write.

Tests in `RecordsMonitorTest`: `modificationWithoutADescriptorHasNoWriter`, `fileWithANewModificationTimeIsUsed` and `writerThatOpensDuringALeaseDoesNotEndTheProcess`.

**What has no fix.** A lease needs the file's owner or `CAP_LEASE`, and a network file system may refuse it. Without one, the site sees the same single event for another user's `truncate(2)` as for
`ftruncate(2)` on a descriptor that is older than the watch, after which that export stalls. It must wait for the second, so it waits for both:
`modificationOfAnotherUsersFileWithoutADescriptorHasNoWriter` is expected to fail.
