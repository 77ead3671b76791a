# K7, K39: a recovery reused a served number

A model tester found it. With the national group and one region restored, a second region down and a third lagging, `latest` went back by one
and that number got another record. A `waive` of the only witness did the same. The witness, if it had stopped within 5 s of the publication,
later replaced its record without a message. Separately, `waive` exited with 0 while `latest` stayed at 503.

## Cause

Any majority of answers ended a recovery, although a restored region no longer has what it witnessed. The leader even logged that it had been
behind. The tests hid this: `RestoreSchedule.mayStopWaiting` used knowledge that the product lacked, and the test on running nodes started the
missing region within the 30 s.

## Fix

`RecoveryQuorum` first looks for evidence of a national loss: a marker file on an emptied or restored disk, a record or generation that the
group lacks, an interrupted recovery, or a later round at any region, key holder or connected site. With evidence, only regions whose leader has stored the whole
chain in its current term can form the majority. Otherwise all must answer, or the operator passes `--accept-data-loss`. Without evidence,
a region with the marker does not count.

`waive` now waits for `latest`, and exits with 1 and the reason if it is not served. Regions learn at once that a record is witnessed, and log any
signed record that they discard.

My first version took any selected regional chain as evidence. Rerunning the `waive` case showed that this includes an unwitnessed record that
the group has too, so an ordinary restart waited for every region.

Rejected:

- All regions after every restore. One of 36 is often down, and a majority that kept running has every record.
- Confirmed regions for every recovery, as in 0.2.0. A power failure with one region down would need an operator.
- A marker at regions as the only proof. A plain disk copy has none.
- Serving the older version after a waiver. The waived regions may have witnessed the newer one.

## Cost

After a national restore, a silent region blocks `latest` unless a majority has kept its leaders. One dishonest site, region or key holder can cause that wait in a restart too.
Each version takes one more immediate call to each region.

## What remains

- Plain disk copies at a national majority and at a region, with no answering region, site or key holder that saw anything later, have the same bytes as an
  ordinary restart.
- An empty group, with only empty regions answering and no key holder in a round, is taken for a first start. The simulation assumes a key holder that remembers.

## Tests

`RecoveryQuorumTest`; `RestoreSimulationTest`, which now uses the product's rule; `NationalRestoreTest.restoredRegionsDoNotCompleteARecovery`, which now
restores with `nareva restore` and outlasts the 30 s; `MissingRegionTest.latestIsTheWitnessedVersionWhileTheNextOneWaits` and `receiptOfASiteRevealsThatBothTiersHaveOldDiskCopies`.
