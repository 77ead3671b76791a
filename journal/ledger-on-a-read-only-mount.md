# Reading a stopped site's ledger needed a writable directory

**Found by** a model tester: on a read-only mount, `ledger` and `privacy report` failed with `SQLITE_CANTOPEN`. Elsewhere they left two files behind.

**Cause.** A read-only SQLite connection to a database in WAL mode creates the `-wal` and `-shm` files, which a clean stop has deleted.

**Test.** `LedgerTest.readsClosedLedgerWithoutCreatingFiles`.
