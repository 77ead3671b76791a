# A very large `Range` was answered with 416

**Found by** a model tester. `Range: bytes=0-99999999999999999999999` got 416, where RFC 9110 asks for the whole file.

**Cause.** Jetty parses each position as a 64-bit integer.

**Fix.** `FileReply` lowers a position of 19 or more digits to one of 18, which is still past any file's end. It has no cost.

**Test.** `FileServingTest.rangeAcceptsNumbersBeyond64Bits`.
