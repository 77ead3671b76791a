# A snapshot's temporary file outlived a crash

**Found by** a model tester, as a lead.

**Symptom.** A regional replica was killed while it wrote the snapshot of entry 2,048. `sm/.<number>.tmp` remained after its restart and its next snapshot. Each such crash wasted up to one snapshot's size on the disk.

**Cause.** `DurableFiles.write` deletes its temporary file only if the process survives, and Ratis deletes only files that are named like a snapshot.

**Fix.** `LogRecovery.deleteTemporarySnapshots` deletes `sm/*.tmp` at start, before any snapshot is written.

**Test.** `SnapshotTest.restartDeletesTheFilesOfAnInterruptedSnapshot`.
