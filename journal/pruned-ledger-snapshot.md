# Pruning deletes the last snapshot of a site's earlier releases

**Found by** a model, while it fixed the [same fault for replicas](operator2-1-backup-of-lagging-replica.md). It is open.

**How it shows.** A site starts on an emptied or older ledger. After `--keep` more backups, no snapshot lists the releases that this ledger lacks. The aggregators restore only their total.

**Cause.** `BackupCommand.rankSnapshots` ranks only a replica's snapshots. A site's are pruned by age alone.

**A fix** would keep a snapshot whose ledger has an entry that the newest lacks. It was not tried.

**Test.** `BackupTest.pruningKeepsTheLastSnapshotOfEarlierReleases` is expected to fail.
