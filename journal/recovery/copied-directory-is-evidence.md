# A recovery took copied data directories for a restart

**Found by** a model tester of [K7](k07-number-reuse.md). With old copies at a national majority and at a region, and every node that saw a later round down, `latest` went back and a number was used again.

**Cause.** Only an empty directory and `nareva restore` left evidence of a loss. A replica already recognized a copy of its files [by an inode](k14-override-on-restored-disk.md), but only to refuse `--override-fence`.

**Fix.** A copied directory gets the `chain-unconfirmed` marker too, in both tiers.

**Cost.** After a national majority has moved to other disks by copying, its first recovery needs every region or a confirmed majority. On a file system whose inode numbers change at each mount, every such restart does.

**Older formats.** A model tester then extracted `tar` archives from before an upgrade from 0.3.0, and `latest` went back from 10 to 4. Formats 1 to 3 have no `format-inode`, so such a directory now counts as a copy.
The first recovery after an upgrade from them therefore needs every region. `RecoveryMajorityTest.dataDirectoryOfAnOlderFormatIsEvidenceOfALoss` shows it.

**No fix for a volume snapshot,** or for a copy that leaves `format` in place. Take one execution in which the national group and region B restart, and region C is down. In the other, B and C first store one more record, and the group and B
then get their snapshots. Every running node has the same disk in both. P8 requires a version without C in the first, which `MissingRegionTest.trainingNeedsNoOperatorWhileOneRegionIsDown` checks, and that version reuses the number in the second.
Only a wait for every region after each power failure avoids it. `RecoveryQuorumTest.plainCopiesInBothTiersWaitForTheLastWitness` stays an expected failure.

**Tests.** `RecoveryMajorityTest.copiedDataDirectoryIsEvidenceOfALoss`. `MissingRegionTest.receiptOfASiteRevealsThatBothTiersHaveOldDiskCopies` now removes `format-inode` from its copies, so that the receipt remains the only evidence.
