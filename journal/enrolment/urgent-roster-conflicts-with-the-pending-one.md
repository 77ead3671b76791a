# An urgent revocation was installed without effect

**Found by** a model tester. 0.4.2 has it.

**Symptom.** Roster 2 awaited the end of a round. `enrol install --now` of a revocation that was also signed from roster 1 exited with 0, and no node adopted it.
The command then refused the corrected roster, since that did not descend from the installed file.

**Cause.** The command compared only with the node's roster files. The pending roster was in the log and in the running replica's memory.

**Fix.** The command compares with `roster.pending`, and exits with 1 before it writes anything.

**Rejected.** Letting the urgent roster win would undo the pending one, which may be a revocation too.

**Limit.** The command knows only what the replica has stored. It cannot report a roster that was published while the replica was down or cut off, or after the installation.

**Test.** `RosterAnnouncementTest.installRefusesARosterThatConflictsWithThePendingOne`.
