# `restore` wrote nothing from an old backup with a torn log

Found by a model tester who reviewed the [verification of backups](k08-backup-verification.md).

**Symptom.** 0.3.0's `backup --verify` saved a replica that was down with a torn last append. The new `restore` exited with "cannot replay the replica's log", and wrote neither the log nor any version's files.

**Cause.** `restore` replays the log to learn which payloads it requires, and treated a failed replay as fatal. A replica with peers would have cut that entry at its start.

**Fix.** After a failed replay, `restore` writes every listed file that has an intact copy, names the damage, and exits with 1. A missing or damaged copy of a log file still restores nothing.
Rejected: cutting the tail in the replay and exiting with 0, since a torn append cannot be distinguished from a damaged committed entry.

**Cost.** If the damage is in an earlier segment, the replica refuses to start, and must be emptied before the next restore.

**Test.** `BackupFaultsTest.snapshotWithTornLogIsRestoredAndReported`.
