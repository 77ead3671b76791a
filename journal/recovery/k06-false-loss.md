# K6: versions were recorded as lost while their holder was silent

A model tester found it. A leader was killed while an emptied and a lagging replica copied its files. Those two signed 30 versions as lost and became
ready, so the documented next step, emptying the old leader, destroyed the last copies. A 5 s outage of a restored replica also recorded a loss.
A second restore recorded 32 versions as lost that could be derived.

## Cause

`FileRepair` took "no answering node has it" for "nobody has it", for peers and regions alike. It also skipped versions that were lost before,
although a later version can be replayed from such a version's checkpoint.

## Fix

A loss is committed, a version discarded or a round refused for its summary only after every possible holder has denied the file. Until then the recovery
repeats the check and `status` names the nodes. The exits are to start the node, empty if need be, or `waive --accept-data-loss`, which also takes replica ids.
Before a new loss is recorded, every file of the earlier lost versions is tried too.

Rejected: a timeout, which only moves the fault; and checking earlier lost versions in every recovery, which would make each later restart wait for every region.

## Cost

While a file is missing and a possible holder is silent, `latest` answers 503. A recovery that finds all its files waits for nobody more.

## Tests

`IncompleteBackupTest.lostVersionIsRecordedAndReturnsWithItsFiles` and `NationalRestoreTest.recoveryWaitsForASilentReplicaThatMayHaveAFile`.
