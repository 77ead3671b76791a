# A key holder with a damaged `records.db` counted as healthy

**Found by** a model tester (`damaged_records_database.py`).

**How it showed.** Two holders with a zeroed first page refused every vote, but were ready, and `status` marked all 7 as safe to restart. Stopping a third stalled a paid version.

**Cause.** Only a failed write changed the store's health, and neither the start nor the disk probe read the database.

**Fix.** A failed read makes the holder unhealthy until the probe has read that key. The start and each probe also look up one key, which reads the header and the index. A full check was rejected, since votes would wait for it. Damage to a record's pages therefore shows at its first read.

**Tests.** `CheckpointFileTest.archiveWithADamagedHeaderIsUnhealthyWithoutARead` and `isUnhealthyFromAFailedReadUntilThatBlobIsReadable`.

**Cost.** One query every 2 s.
