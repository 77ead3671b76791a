# K39: an upload restarts from zero (open)

**Found by** a model tester. After a flipped bit in the follower's prefix and the leader's death, or after a power loss of all replicas, a site sent its whole payload again. It drew once and was counted.

**Cause.** A prefix has one checksum, which is checked at its end, and is not fsynced.

**Not fixed.** No data or budget is lost. Two designs were considered, and neither was built:

- An fsync for each MiB would cover the power loss, at the cost of several more fsyncs in every upload.
- Checksums for each chunk locate the damage, but cutting the prefix there still repeats everything after it. Staying within 2 MiB needs an upload of single ranges, which the protocol lacks.

**Test.** `BlobStoreTest.corruptPrefixKeepsItsIntactPart` is expected to fail.
