# A zeroed or deleted part of the log looked clean

**Found by** a model tester, as a lead that a test confirmed. A group of one replica started without its last committed entries. With peers, `--override-fence` accepted such a disk.

**Cause.** `LogRecovery` compared the open segment with `commit-index` only if non-zero bytes followed its last valid entry. Zeros from an entry boundary look like preallocated space, and a deleted segment was never visited.

**Fix.** Each start finds the last entry that follows the snapshot without a gap, and compares it with `commit-index` before it changes a file. A group of one refuses to start. A replica with peers now has that file too, and writes the `stale` marker.

A first version compared only the open segment. It missed a deleted one, and ignored the snapshot.

A power loss cannot cause the refusal. Ratis commits no entry above its own fsynced index, and the directory is fsynced before a new segment's first entries are.

**Cost.** Each start reads the retained log once more.

**What remains.** With peers, the file does not cover entries that the replica acknowledged without learning of their commit. The fence does, unless it is overridden.

**Tests.** `FailureTest.groupOfOneRefusesLogThatIsZeroedFromAnEntryBoundary`, `groupOfOneRefusesLogWithDeletedSegment` and `groupOfOneStartsAfterPowerLossDuringSegmentRoll`; `OverrideFenceTest` with `ZEROED_ENTRIES`.
