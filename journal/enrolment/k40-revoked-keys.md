# K40: revoked keys and one region could add a record

A model that reviewed 0.3.0 found that `RevokedKeysRecoveryTest` expected a forged chain on an input that 0.2.0 rejected.

## Cause

0.2.0 omitted a chain of an older roster if the other answers were a majority that had lost no data. 0.3.0 removed the regions' proof of that,
and the rule with it.

## Fix

[K7](../recovery/k07-number-reuse.md) brings the proof back, and `RecoveryPlanner.selectChain` has the rule again. A chain of an older roster is restored only
after every region has answered. Omitting such a chain unconditionally was rejected: without the proof it may be the last copy of a served record.
So the forgery still works, as in 0.2.0, if most other regions have restarted and under half have the newer roster.

## Cost

A restore directly after a change of the roster can need every region. A restart does not.

## Test

`RevokedKeysRecoveryTest` has the three assertions of 0.2.0 again.

## No fix for the remaining case

`forgedRecordIsOmittedAfterARestartOfRegionsThatLackTheNewerRoster` gives a recovery three answers: A has a second record under the old roster in a higher generation, B has the new roster, and C has neither.
Crashes and old disks alone give the same answers:

1. The new roster reaches only B. The national group is restored from an earlier backup, and recovers with A and C, under the old roster.
2. It serves the second record, which A and C store.
3. C gets an old volume snapshot, and the national disks are lost again.

Here A has the last copy of a served record, and omitting it breaks P1 and P5. Signatures have no trusted time, so no rule on the answers is right in both executions. Keeping the record is wrong only
if a majority of national keys is stolen and a region is dishonest, which is beyond the threat model's threshold.

Waiting for an operator whenever fewer than half of the regions have an old-roster record was rejected on paper. It would also stop a restore after an ordinary change of the roster, and the operator has no evidence that the recovery lacks.
The test stays an expected failure.
