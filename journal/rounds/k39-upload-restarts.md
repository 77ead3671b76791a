# K39: an upload restarted from zero

**Found by** a model tester. After a flipped bit in the follower's prefix and the leader's death, or after a power loss of all replicas, a site sent its whole payload again. It drew once and was counted.

**Cause.** A prefix had one checksum, which was checked at its end, and is not fsynced.

**Fix, for corruption.** Checksums alone locate the damage, but cutting the prefix there repeats everything after it. `PrefixParity` therefore also keeps the XOR of all 16 KiB blocks, and rebuilds one damaged block.
With more damage it cuts the prefix before the first. The parity is in memory, so it covers only what the running process appended.

**Cost.** A CRC32C and an XOR over each uploaded byte, and 16 KiB for each unfinished upload.

**Test.** `BlobStoreTest.corruptPrefixKeepsItsIntactPart`. It replaces an expected failure that damaged only the last byte and required the append to fail; the append now succeeds.

**Open: power loss.** The bytes in flight and the followers' lag already use most of the 2 MiB, so the leader and a follower would have to fsync every 512 KiB before they acknowledge it.
A temporary patch did that. Seconds from the last release to the last receipt, in rounds after the first, on a shared virtual machine:

| Workload | Without | With |
| --- | --- | --- |
| `region.json`, on that machine's disk; median of 7 rounds | 0.62 | 0.63 |
| The same with `slow_disk` at `fsync_ms` 2; two alternating runs of 3 rounds | 0.29 to 0.78 | 1.01 to 1.74 |
| 8 sites of 110M values, on that machine's disk | 0.9 to 1.5, and 2.7 under more load | 1.6, 1.8 |

With fsyncs of 2 ms the intake takes 0.6 s longer, which is 16% of that round's 3.6 s. In that workload the wait for its dropouts hides it; a round without dropouts would pay all of it.
It is free only on a disk whose fsync is nearly free, so it was not built. A reused file would also need a checksum in its trailer, which can reach the disk before the data. No data or budget is lost.

**The parity stays.** Checksums alone would be simpler, but repeat everything after the damage. Its loop is now vectorized, and it costs 0.8 ms for a contribution instead of 34.

`BlobStoreTest.prefixWithTwoDamagedBlocksLosesAtMostTwoMebibytes` is expected to fail, and shows two damaged blocks. No test simulates the power loss.
