# Full national disks were invisible between rounds

**Found by** a model tester.

**Symptom.** With full national disks, `status` named no problem and `/readyz` answered 200. A spec was issued, and 30 sites paid.

**Cause.** The probe overwrote one byte, which needs no free space, and no spec depended on it.

**Fix.** The probe needs space for one model and one log segment. That is a lower bound: a larger one would exclude disks that still finish rounds in their spare files, but a disk just above it can still fail in a round. The national leader opens no round and issues no spec while `StoragePolicy` finds no majority.

**Test.** `FailureTest.diskProbeFailsOnlyWhileFreeSpaceIsInsufficient`, `FailingDisksTest.specWaitsForTheNationalDisk`.

A second model tester found three faults in this fix:

| Fault | Fix | Test |
| --- | --- | --- |
| A new national leader issued a spec before its first check had ended. | It starts from the result of its last probe as a follower. | `FailingDisksTest.followerKnowsOfItsFailedDiskBeforeItLeads` |
| A slow follower of 0.4.1 counted as failed, which kept its region out. | It counts as working. Counting it as unknown let one full follower stop training, as a third tester showed. | `PeerDisksTest` |
| A leader with a hung disk and no child woke its own monitor in a loop. | Only a change is signalled. | Only the tester's script, which needs a frozen file system |

A [later find](../rounds/new-leader-issued-a-spec-before-its-disk-check.md) extended the first of these fixes.
