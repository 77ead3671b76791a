# A region whose disks hung kept its check-in

**Found by** a model tester, who froze the file systems of one region's replicas.

## How it showed

The region stayed in round 10 and reported 10 willing sites. The floor counted them, so the other 19 sites paid for every round and missed it. With the region killed instead, every round was saved.
Two such regions of three also passed as able to store the result.

## Cause

A leader sends heartbeats without its disk. It withdrew its check-in only after failed writes, and a blocked write does not fail. The national tier counted a check-in however old its round was.

## Fix

- The national tier ignores a region that has not opened the previous round, for the floor and for the witnesses.
- A region that the previous round omitted, or any after a missed floor, counts once it has opened the new round. That covers one whose model download outlasts every round, and which commits only ended rounds.
- A leader with an overdue disk operation withdraws its check-in, so it is not awaited until `grace` ends. The idle leader's disk probe is now such an operation.

## Cost and limit

After a missed floor, the spec follows the opening by the regions' openings, for at most 3 s if the floor can spare the rest.

A check-in is made ahead. So the first round after the fault could still be wasted, if it opened within about 40 s or the region had one replica, which ran no probe.
Between rounds, every regional leader with connected sites now tries its disk every 5 s, and its check-in is withdrawn within about 20 s of a hang. A failed trial also starts the comparison with its peers, so a
healthy one leads before that. The cost is two fsyncs of one byte every 5 s.

Those 20 s remain, and a crash just after the opening wastes the same round. At the opening, a hung region sends the same reports as a healthy one, so only a wait for each region's opening separates them.
That puts the slowest model download before every spec. Or, if the wait ends after the test's 3 s, it leaves each slower region out of the count, which lowers the floor and adds noise in every round.

## Tests

`EarlySpecTest.regionThatCannotOpenARoundIsNotCounted` and `regionsThatMissedTheLastOpeningAreNoWitnesses`. `FailingWorkTest.onlyReplicaWhoseDiskHangsBetweenRoundsIsNotCounted` shows the trial between rounds.

`EarlySpecTest.regionWhoseDisksHangAfterItsCheckInIsNotCounted` is expected to fail, and shows the limit.
