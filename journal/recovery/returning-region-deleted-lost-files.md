# A returning region deleted the last copy of lost versions

A model tester found it. The national group was restored while the only region with some versions' files was down. That region returned 100 versions
later, and deleted those files within 20 s, before the leader's next search.

## Cause

A region removed every file outside its window, whether or not the national tier had it.

## Fix

Since [K6](k06-false-loss.md), that recovery waits for the region unless an operator accepts the loss. For that case, a region now keeps the files of every
version that a record lists as lost, and removes nothing until it has the whole chain. Releasing them once the national tier has them again was rejected:
its last backup may still lack them.

## Cost

Each restore that loses files can leave up to one window of them on a region's disks.

## Test

`FileRetentionTest.regionKeepsTheFilesOfALostVersion`.
