# A national restore undid a published roster

**Found by** a model tester. It published a revocation in mid-round, and then lost and restored the national disks. `status` said "Healthy" under the old roster, and later versions listed the revoked site.

**Cause.** A region learned of a roster only from the head of the chain, which names the active one. Until the round ended, a published roster was only in the national log.

**Fix.** The national leader has every region copy a pending roster, and `roster publish` waits up to 2 s for half of them. A recovery commits the highest copy that may follow its last roster. The region lists the copy
among its versions' files, since a new kind of entry would stop a replica of 0.4.0.

At first the command only printed that too few regions had a copy, and exited with 0. A model developer noted that a script then takes a revocation for durable. It now repeats the request until `--timeout`, and then exits with 1, as `pause` does.
The roster stays published. One that renews expired regions gets that status until they have installed it.

**Cost.** Each region downloads and stores the roster once more. `roster publish` waits for its timeout without half of the regions. A regional leader of 0.4.0 makes no copy, and deletes one.

**Test.** `RecoveryOutcomeTest.restoreKeepsARosterThatWasWaitingForTheRound`.
