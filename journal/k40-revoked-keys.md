# K40: revoked keys and one region could add a record

A model that reviewed 0.3.0 found that `RevokedKeysRecoveryTest` expected a forged chain on an input that 0.2.0 rejected.

## Cause

0.2.0 omitted a chain of an older roster if the other answers were a majority that had lost no data. 0.3.0 removed the regions' proof of that,
and the rule with it.

## Fix

[K7](k07-number-reuse.md) brings the proof back, and `RecoveryPlanner.selectChain` has the rule again. A chain of an older roster is restored only
after every region has answered. Omitting such a chain unconditionally was rejected: without the proof it may be the last copy of a served record.
So the forgery still works, as in 0.2.0, if most other regions have restarted and under half have the newer roster.

## Cost

A restore directly after a change of the roster can need every region. A restart does not.

## Test

`RevokedKeysRecoveryTest` has the three assertions of 0.2.0 again.
