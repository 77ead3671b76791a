# A torn append stopped a group of one replica

**Found by** a model tester. After a simulated power loss during an append that spanned two pages, the only national replica exited at every start with a checksum error.

**Cause.** Without peers, the replica could not distinguish a torn append from damage to an acknowledged entry, and refused both.

**Fix.** A group of one fsyncs its commit index before it applies an entry, and cuts a damaged tail only after that index. Treating trailing zeros as a torn write was rejected: a lost sector of an acknowledged entry has the same bytes.

**Cost.** A second fsync for each commit, in groups of one replica only.

**Test.** `FailureTest.groupOfOneCutsTornAppendButNoCommittedEntry`.
