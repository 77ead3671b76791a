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

A check-in is made ahead. So the first round after the fault can still be wasted, if it opens within about 40 s or the region has one replica, which runs no probe. Awaiting each region's
opening in every round would prevent that, and put the slowest model download before every spec.

## Tests

`EarlySpecTest.regionThatCannotOpenARoundIsNotCounted` and `regionsThatMissedTheLastOpeningAreNoWitnesses`.

`EarlySpecTest.regionWhoseDisksHangAfterItsCheckInIsNotCounted` is expected to fail, and shows the limit.
