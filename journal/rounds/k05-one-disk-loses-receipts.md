# K5: one leader's disk lost every receipt

**Found by** model testers. With 4 MiB free, or one payload whose reads gave EIO, a regional leader retried its summary until the deadline, beside two healthy followers.
A national replica never repaired an unreadable file.

**Cause.** A leader's health came only from probes, and a probe that overwrites one byte passes in both cases. `Blob.verify` took only a missing file or a wrong hash for damage.

**Fix.**

- A new leader step, `WORK`, follows the real work (`WorkMonitor`). It fails once an action has failed 6 times for a cause other than an outside refusal or outage.
  A former leader reports its failure for a minute, so a cause that all replicas share cannot move the leadership in a tight circle.
- A read error makes a payload absent, so it is fetched and renamed over the bad file. Until then the file is kept and read again at most every 2 s, and its replica answers "error", not "no copy".
  An interrupt or a lack of descriptors is not damage. An unreadable prefix is deleted.
- The summary is read back before it is signed, since the national tier rejects a region after two wrong hashes.
- A region in which every replica denies having an accepted payload refuses with `PAYLOAD_LOST`, so the national tier does not await it.

Rejected: reporting only the summary's write to the disk probe, which leaves the next such file; and a probe that creates, renames and deletes files, which still misses a fault of one file.

**Cost.** One more SHA-256 of each summary. One read error makes a replica `disk failed` for 10 s, which moves its leadership.

**Tests.** `FailingWorkTest`, `WorkMonitorTest`, and the two `unreadable` cases of `BlobStoreTest`.
