# Full national disks were invisible between rounds

**Found by** a model tester.

**Symptom.** With full national disks, `status` named no problem and `/readyz` answered 200. A spec was issued, and 30 sites paid.

**Cause.** The probe overwrote one byte, which needs no free space, and no spec depended on it.

**Fix.** The probe needs space for one model and one log segment. That is a lower bound: a larger one would exclude disks that still finish rounds in their spare files, but a disk just above it can still fail in a round. The national leader opens no round and issues no spec while `StoragePolicy` finds no majority.

**Test.** `FailureTest.diskProbeFailsOnlyWhileFreeSpaceIsInsufficient`, `FailingDisksTest.specWaitsForTheNationalDisk`.
