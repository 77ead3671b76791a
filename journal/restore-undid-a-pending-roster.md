# A national restore undid a published roster

**Found by** a model tester. It published a revocation in mid-round, and then lost and restored the national disks. `status` said "Healthy" under the old roster, and later versions listed the revoked site.

**Cause.** A region learned of a roster only from the head of the chain, which names the active one. Until the round ended, a published roster was only in the national log.

**Fix.** The national leader has every region copy a pending roster, and `roster publish` waits up to 2 s for half of them. A recovery commits the highest copy that may follow its last roster. The region lists the copy
among its versions' files, since a new kind of entry would stop a replica of 0.4.0.

Rejected: an exit status of 1 without enough copies, as for `pause`. A roster that renews expired regions must be published while none can store it. The command prints that a restore would undo it.

**Cost.** Each region downloads and stores the roster once more. `roster publish` takes 2 s longer without half of the regions. A regional leader of 0.4.0 makes no copy, and deletes one.

**Test.** `RecoveryOutcomeTest.restoreKeepsARosterThatWasWaitingForTheRound`.
