# A complete binary records file was rejected as truncated

**Found by** a model tester, who replaced an own trainer's gzip file of 660,000 uncompressed bytes with a larger one. All 8 sites declined every round.

**Cause.** `RecordsMonitor` requires a final line break if the previous file had one, whatever its format. A gzip file ends with its uncompressed size, whose last nonzero byte was 0x0A.

**Fix.** An own trainer's file is not compared with a binary predecessor: one with a zero byte in its first 8,000 bytes and no UTF-16 byte order mark. Only the trial checks such records,
which include UTF-16 without the mark. Skipping the comparison for every own trainer would have accepted a truncated CSV file.

**Cost.** None for text. A truncated binary file was accepted before too, unless its predecessor happened to end with such a byte.

**Test.** `BinaryRecordsTest.acceptsCompleteGzipExport`. The other cases of that class require that truncated text is still rejected.
