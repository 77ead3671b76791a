# K10: releases from withdrawn or half-written records

Found by model testers.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The file is deleted during the start-up, or rows are withdrawn from a file that keeps changing | The built-in trainer kept its snapshot until a reload failed, for up to an hour | Any stamp but the accepted one makes the records unavailable |
| An export starts while an own trainer runs | The stamp was compared only before training | It is compared again before the spend is recorded |
| A file in a records directory is deleted | Only regular files were monitored | A directory's stamp is a hash of its entries' stamps |
| An export in place stalls after 20 of 2,000 rows | 3 s without a write meant complete | The writer must also have closed the file |

## No patient may decide whether the site takes part

A threshold on the row count was rejected for that reason. The built-in trainer's declines now end with a reload, so that time is rounded up like a start-up's. A directory is walked only by the
monitor and inside the training duration, since the walk's time reveals the number of files.

## The signal of completion

Accepting only a rename would also stop a crashed export. But sites that overwrite their file today would decline for ever, and a reload of any stable file is promised. So the signal is the close.
`/proc` alone is not enough, because the export normally runs as another user. inotify reports any local writer, but `WatchService` omits the close event, so `Inotify` calls the C library. `/proc` covers writers from before the watch.

An exporter that dies at a line break makes the same system calls as one that withdraws the remaining rows: open, write, close. Nothing can separate them, and the withdrawal must take effect. The same holds for a writer that closes the
file between batches. A writer on another machine, or another user's that stalled before the site started, is invisible. Those exports need the rename.

## Cost

A built-in trainer's site declines, for free, for at least 11 s after each change, and in a round whose training overlaps it. Its region sees that.

## Tests

`ChangingRecordsTest`, and in `RecordsMonitorTest`: `fileThatWasDeletedDuringTheStartUpIsUnavailableAtOnce`, `stalledExportIsUsedOnlyOnceItIsClosed` and `neverReadsAGrowingFileAndReportsIt`, which had required the old snapshot's use.

## Changes that were no export

A model tester found two cases in which this fix made a site decline indefinitely.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `truncate(2)`, or a new modification time | inotify reports a write, and no close follows | `DescriptorTracker` counts opens. A modification has no writer if the file was not open and did not grow. |
| An unsandboxed trainer reads an SQLite database in its records directory | The `-wal` and `-shm` files changed the stamp, even after their deletion | The stamp omits a directory's own times, and those files while they hold no records. A return to the accepted stamp needs no trial. |

A timeout was rejected, since it would accept a stalled export. Open events have a second inotify instance, because a trainer that reads many files would overflow the first and erase its writers.

The cost: a file that appears and disappears within one training run goes unnoticed. So does another user's writer that opened the file before the site started, until the file grows.
A modification by path still looks like a write while a reader has the file open, or after an overflow. A cache that the trainer rewrites and keeps still counts as an export, since inotify does not name the writer.

Tests: `temporaryFileOfTheTrainerInItsRecordsDirectoryIsIgnored`, `modificationWithoutADescriptorHasNoWriter`, `growthWithoutAnOpenEventHasAWriter` and `directoryStampCoversOnlyFilesThatCanHoldRecords`.

## Those exemptions hid exports

A model tester found two ways in which they let a site train on a half-written file.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| An export fails and deletes its file within one training run | The stamp returned to its accepted value | The stamp counts removals, except of locks and SQLite's files | `directoryStampCoversAFileThatWasCreatedAndDeleted` |
| A reader and a writer that `/proc` hides open a file, and the writer stalls while it overwrites it | inotify coalesces equal events, so the open count was too low | `DescriptorTracker` is removed | `overwriteAfterAReaderClosesHasAWriter` |

The cost: a trainer's own temporary file and a modification by path cause free declines again, until [a lease](k10-doctor-and-changing-records.md#a-write-that-no-close-follows) fixed the latter for the site's own files.
A file that another machine creates and deletes within one training run still goes unnoticed.

## Another machine's file, links and open locks

Model testers found three more cases.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| Another machine creates and deletes a file within one training run, and the site pays. Release 0.4.0 declined. | inotify sees only local changes, and the stamp omitted the directory's ctime | The stamp includes the last ctime that no local event of a lock or an SQLite file explains | `directoryStampCoversAChangeWithoutAnEvent` |
| An export stalls behind a link, and the site trains on 20 of 200 rows | Writers were sought only below the directory's real path | Linked files are watched, and every link's target is searched | `findsAWriterBehindALink` |
| A process holds an empty lock or `-shm` open, and the site declines until it exits | Only the stamp exempted those files | `OpenWriters` exempts them too | `openLockOrSharedMemoryIsNoWriter` |

The kernel changes a directory's ctime before it queues the event, and a wrong verdict in between would cost a round. Both happen under the directory's lock, so the walk reads the ctime, lists the directory,
and only then reads the events. `concurrentLocksNeverChangeTheDirectoryStamp` checks that.

The cost: one more `stat` for each directory and two for each file in a walk, and an inotify watch for each linked file. As in 0.4.0, a lock that another machine creates causes a trial, and so does any lock if inotify is unavailable.

## A local lock hid another machine's file

A directory has one ctime, so a local lock also explained another machine's file within the same poll. Counting every lock would bring back the endless declines of an SQLite reader.
But only a shared file system can change without an event. A lock now explains a ctime only on a listed local type, such as ext4, XFS or tmpfs.

A model developer checked it with `doctor` on a `bindfs` mount, whose backing directory stood for the other machine. With a lock and such a file in one trial, it passed before the fix and fails after it. A lock on ext4 passes in both.

The cost: on a network or FUSE file system, every lock's creation or deletion causes a trial, as in 0.4.0. An unsandboxed trainer that creates one there makes its site decline every round, for free.

Test: `directoryStampCoversAChangeWithoutAnEventBesideALock`, which now declares its directory shared.

## A trainer's cache has no fix

`rewrittenCacheInTheRecordsDirectoryIsIgnored` makes the same system calls as an export that overwrites one file of the directory. inotify names no process, and fanotify hides other processes' ids from an unprivileged user.
Ignoring the writes during a run would train on a concurrent export. Even with the writer known, the cache would keep withdrawn patients. The declines are free, `doctor` and the log name the cause, and the sandbox prevents the write.
