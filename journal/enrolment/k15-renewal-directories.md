# The cleanup after a renewal deleted the current keys

**Found by** a model tester, who followed the manual through three renewals. They wrote `keys-2`, `keys-3` and `keys-2` again, so deleting "the older `keys-N`" deleted the keys in use.
Deleting only the private keys of an older directory could stop the node from starting.

**Cause.** A renewal took the lowest free number. Start-up loaded the private keys of every renewal before it compared them with the roster.

**Fix.** A renewal takes the highest number plus 1. Start-up selects the directory by its certificate alone, so a missing key is reported only for the directory in use.

A node that 0.3.0 renewed may still have its current keys under a lower number. The changelog says so.

**Tests.** `RosterProceduresTest.newestKeysHaveTheHighestNumberAfterEachCleanup` and `nodeStartsWithoutItsFormerPrivateKeys`.
