# K56: the checker excused too much

**Found by** a model tester, who read the checker against the promises.

**Cause.** Faults were located only by round and node, so a fault excused everything near it.

| Rule | Was excused by | Now excused by | Planted bug |
| --- | --- | --- | --- |
| `lost_receipt` | Faults on two replicas at any time in the round | No quorum in the last 30 s of `grace`, or later | `voidsReceiptsOnlyWithoutQuorumAtEndOfGrace` |
| `lost_receipt` | Any restore of the region in the round | A restore after that receipt | `voidsOnlyReceiptsThatPrecedeRestore` |
| `minority_of_disks` | Any later wipe | At the first scan only, a wipe between the round's opening and that scan | `WIPED_REPLICA_NOT_REBUILT`, `VERSION_ON_ONE_DISK_BEFORE_WIPE` |
| `minority_of_disks` | Any later corruption | Corruption of one of that version's files | `VERSION_ON_ONE_DISK_WITH_OTHER_FILE_CORRUPTED` |
| `minority_of_disks` | A checkpoint's optimizer state was not scanned | The first scan only | `CHECKPOINT_ON_ONE_DISK` |
| `upload_restarted` | Any corruption in the region | Corruption of that site's payload | `liftsResendLimitOnlyForCorruptedPayload` |
| `futile_release` | Every partition | A cut that the runner did not inject, or one that leaves a national replica connected | `reportsPaymentUnderSpecIssuedDuringPartition` |
| `false_charge` | Any `HistoryLost` | One release for each lost round | `allowsOneReleaseForEachRoundOfLostHistory` |
| `no_progress` | Slowness restarted the wait | Slowness suspends it | `continuesWaitAfterSlowness` |

`hang_disk` now also blocks opens, reads, writes, renames and deletions in the data directory, which `FsyncAgentTest` shows.

Requiring a checkpoint at the first read failed `rolling-wipes`: replicas store it after they serve the version. P1 requires only the inputs at that moment, and they determine it.

Rejected: comparing a site's clock with the runner's. The runner records its own `ReceiptReported` instead, which costs one entry for each receipt.

**Still excused.** A wipe earlier in the version's own round, at the first scan. Receipts in the 2 s after a restore. A stall for as long as a needed majority stays slow.
`hang_disk` does not reach SQLite, `java.io` files or memory that is already mapped.
