# K39: an upload restarted from zero

**Found by** a model tester. After a flipped bit in the follower's prefix and the leader's death, or after a power loss of all replicas, a site sent its whole payload again. It drew once and was counted.

**Cause.** A prefix had one checksum, which was checked at its end, and is not fsynced.

**Fix, for corruption.** Checksums alone locate the damage, but cutting the prefix there repeats everything after it. `PrefixParity` therefore also keeps the XOR of all 16 KiB blocks, and rebuilds one damaged block.
With more damage it cuts the prefix before the first. The parity is in memory, so it covers only what the running process appended.

**Cost.** A CRC32C and an XOR over each uploaded byte, and 16 KiB for each unfinished upload.

**Test.** `BlobStoreTest.corruptPrefixKeepsItsIntactPart`. It replaces an expected failure that damaged only the last byte and required the append to fail; the append now succeeds.

**Open: power loss.** An fsync for each MiB would cover it, at the cost of several more fsyncs in every upload. It was not built. No data or budget is lost.

`BlobStoreTest.prefixWithTwoDamagedBlocksLosesAtMostTwoMebibytes` is expected to fail, and shows two damaged blocks. No test simulates the power loss.
