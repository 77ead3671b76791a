# A complete binary records file was rejected as truncated

**Found by** a model tester, who replaced an own trainer's gzip file of 660,000 uncompressed bytes with a larger one. All 8 sites declined every round.

**Cause.** `RecordsMonitor` requires a final line break if the previous file had one, whatever its format. A gzip file ends with its uncompressed size, whose last nonzero byte was 0x0A.

**Test.** `BinaryRecordsTest.acceptsCompleteGzipExport`.
