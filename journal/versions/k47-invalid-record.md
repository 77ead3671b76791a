# An invalid committed record stopped the chain

**Found by** a model, when [replicas began to derive versions](derived-versions.md). A dishonest or miscomputing national leader commits a record that no replica signs. A signature requires every earlier record
to be valid, so training stopped until a restore of the whole group. Nothing wrong was served.

**Fix.** If a majority refuses a round's version of an earlier term with `INTEGRITY_FAILURE`, the leader runs a recovery. That discards the version with the existing `LoseFiles` entry, if no answering region stores it
and the leader's own derivation differs too. `status` then lists the round as refused, as it now does for every version that a recovery discards.

| Option | Outcome |
| --- | --- |
| Sign later records anyway | Rejected: their hash chain would vouch for the invalid one. |
| Require a majority's signed refusals | Not needed. A dishonest leader can already commit `LoseFiles`, and `RollbackGuard` keeps replicas from signing a second record of that number. |
| Discard on the refusals alone | Rejected: `RollbackGuard` refuses a valid record with the same reason. |
| Discard without a recovery | Rejected: a region that stores the record replaces it only in a new generation. |
| Let a leader discard its own record | Rejected: one that miscomputes would spend a round's budget again and again. |

**What remains.** A dishonest leader can commit other invalid records, such as one without an operator's signature, or append one to the miscomputed version. Those still need a restore. Recognizing all of them
would give every replica's `MALFORMED` refusal the power to delete, and a dishonest replica is outside P8's fault model.

**Cost.** One recovery, during which `latest` answers 503, and at most one in a term. A status parses the records of the rounds that it shows.

**Test.** `DerivedVersionsTest.honestSuccessorDiscardsAnInvalidRecord`. It read the chain at the instant of the election, and now waits for the discard, and requires that the number is served again.

`DerivedVersionsTest.honestSuccessorDiscardsARecordThatNoOperatorSigned` is expected to fail, and shows what remains.
