# `restore` used an old roster, and skipped an unreadable snapshot

**Found by** a model tester who read the code (`restore_with_servers_down.py`).

| How it showed | Cause | Fix |
| --- | --- | --- |
| With no server up, a current backup was refused after two replicas had been replaced. | Its voters were compared with the installed roster, which was the first. | The snapshot's own roster counts if it is newer. |
| With no server up, an outdated backup was accepted. | Nothing on that machine showed the change. | The guide installs the newest roster before the restore. |
| An older snapshot, which may be the furthest, was skipped if its file in `snapshots/` was unreadable. | Only unreadable objects stopped the selection. | Both do, unless `--snapshot` is given. |

A site's backup into an earlier federation's directory was also suspected of pruning its ledger. It keeps that snapshot, because the newest lacks its releases.

**Tests.** `OutdatedBackupTest.currentSnapshotIsJudgedByItsOwnRoster`, `BackupFaultsTest.unreadableSnapshotFileIsSkippedOnlyWithANamedSnapshot`.

**Not fixable in `restore`.** With an old installed roster and no server up, its inputs are the same for an outdated snapshot and for one of a group that never changed. Refusing both would bring back the first row above. Nothing is lost: the group [fetches the roster](../replication/rollback-across-a-growth.md) before its first mark, and `status` then names the outdated log and the remedy. Test: `MembershipTest.logWhoseVotersHaveLeftNamesThatCause`.
