# Reading a stopped site's ledger needed a writable directory

**Found by** a model tester: on a read-only mount, `ledger` and `privacy report` failed with `SQLITE_CANTOPEN`. Elsewhere they left two files behind.

**Cause.** A read-only SQLite connection to a database in WAL mode creates the `-wal` and `-shm` files, which a clean stop has deleted.

**Fix.** Without a log, `LedgerLoader` reads the file as immutable. That takes no lock, so it repeats the read with locks if a log has appeared or the file has changed meanwhile.
Always reading it as immutable would miss a running site's latest releases.

**Cost.** None. A ledger with a log, as after a crash, is read as before.

**Test.** `LedgerTest.readsClosedLedgerWithoutCreatingFiles`.
