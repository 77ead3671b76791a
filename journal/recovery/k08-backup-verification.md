# Backups that did not restore

**Found by** a model tester.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A backup of a rebuilding replica passed, and its restore lost 54 of 107 versions | It copied whatever was there | It refuses a replica that has not caught up. It replays the copied log, and requires each file that the state needs, from the replica or from an earlier snapshot. |
| A damaged log segment passed, and the restored replica exited | The hash was of the damaged bytes | The replay checks every CRC and the Raft snapshot's checksum. |
| One flipped bit blocked every snapshot | The restore stopped at the first mismatch | It restores the rest, names the file and exits with 1. The files that a restore cannot do without have a second copy. |
| `--verify` missed a deleted object | It read the objects, not the snapshots | It checks each snapshot's list. |
| `--keep 1` deleted the new snapshot | Names were the clock's | A name sorts after all earlier ones, and pruning keeps the new snapshot. |
| A full disk could not be pruned, and a killed first run blocked the next | Pruning followed the copy; a temporary file counted as content | It also prunes first, if the newest snapshot is complete. That file is ignored. |

A snapshot also keeps the files of lost versions that only the backup has, so pruning cannot delete their last copy. Without `--verify`, a backup used to trust a shared object's size; it now hashes every object that the new snapshot uses.

**Rejected.** A list of required files written by the replica would not exist in a stopped replica of an earlier release, and could lag the log. Saving nothing while a file is missing would end all backups after one file is lost everywhere: that snapshot is saved, with exit status 1 and no pruning.

**Cost.** Each backup reads the whole newest snapshot once. The log is stored twice.

**Tests.** `BackupFaultsTest`, `ReplicaBackupTest`.
