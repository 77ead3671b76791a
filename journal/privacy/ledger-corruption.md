# A corrupt ledger must not open as a smaller spend

SQLite treats an invalid frame as the end of its write-ahead log, an empty file as a new database, and any log beside a file as that file's. Each gives a
consistent, older ledger. With one changed byte, 200 releases opened as 4.

| Option | Verdict |
| --- | --- |
| A rollback journal instead of the log | Not built. A hot journal can be mispaired too, a read-only `ledger` cannot roll one back, and readers would block a release. |
| An append-only file | Not built. Truncation still needs a second file, and the SQL schema is documented for other readers. |
| Checksums on the rows alone | An older state has valid checksums. Kept as one digest, for backups. |
| **A high-water mark in a second file** | Chosen, with the digest and a checkpoint after each receipt. It adds 2 fsyncs before a release leaves. |

The files are verified through a read-only connection first, because closing a writable one checkpoints the valid prefix and deletes the rest of the log.

`LedgerCorruptionTest` with `-Dledger.trials=2000` flips one bit of, or truncates, one file of a killed ledger with 60 releases:

| File | Opened with the full spend | Refused | Opened with less |
| --- | --- | --- | --- |
| `ledger.db`, as left by the kill and as a backup without a mark | 1,916 | 2,084 | 0 |
| `ledger.db-wal` | 2,000 | 0 | 0 |
| `ledger.db-shm` | 2,000 | 0 | 0 |
| `ledger.hwm` | 0 | 2,000 | 0 |

A format-1 ledger has no mark, so its log's checksums are verified before the migration. Damage to its last transaction, or a truncated log, cannot be told from
a crash. The site then gets its total from the aggregators.
