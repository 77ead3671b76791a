# Pruning deleted the last snapshot of a site's earlier releases

**Found by** a model developer, while it fixed the [same fault for replicas](../recovery/operator2-1-backup-of-lagging-replica.md).

**How it showed.** A site starts on an emptied or older ledger. After `--keep` more backups, no snapshot listed the releases that this ledger lacks. The aggregators restore only their total.

**Cause.** Only a replica's snapshots were ranked. A site's were pruned by age alone, and `restore` always took the newest.

**Fix.** `LedgerCoverage` reads every snapshot's ledger. Pruning keeps the newest snapshot that lists each release. An adopted entry does not replace the drawn one, which also has the terms and the training outcome.
A snapshot that cannot be read is kept, since the cause may be a full temporary directory. `restore` takes an earlier snapshot if it has every release of the newest, and more.

**Rejected.** Keeping the snapshot with the highest total, as for a replica: a recovered ledger has that total again, without the list.

**Cost.** One more snapshot for each loss of a ledger. Each backup reads every snapshot's ledger, so it exits with 1 for damage to an earlier one without `--verify`.

**A lasting failure.** A model tester damaged both copies of an old snapshot, and every later backup exited with 1, with no stated way out. Pruning it was rejected, since a transient read error looks the same.
The message and the manual now name the file that the operator can delete. `BackupTest.deletingAnUnreadableSnapshotEndsTheFailures` shows that.

**Tests.** `BackupTest.pruningKeepsTheLastSnapshotOfEarlierReleases`, `LedgerCoverageTest`.
