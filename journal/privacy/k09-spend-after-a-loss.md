# K9: a site passed its cap after a loss of data

Model testers found two ways.

## A doubt was limited to the present cap

An operator accepted a doubt under `epsilon = 1.2`, and later returned to 3. The site made 7 releases from a budget of 4. The limit assumed that the cap never changes, and is gone.
Where a roster may be lost, a round also counts at least the roster's allowance and the last release's cost, since the policy's own allowance can have been lowered too.

## A site and both tiers returned to one snapshot

Neither tier knew of a loss, so nothing was in doubt, and the site made 4 releases from a budget of 3. The evidence existed: its 8 neighbours held receipts for the lost round.

Each site now reports the round of its last receipt. If the region lacks that header, it asks the national tier. If that lacks it too, and has recorded no loss, the region commits the rounds as lost
(`LostReceipts`). The record must be durable, because the neighbours' next releases erase the evidence. A site that has not released since its start compares its ledger again whenever that record grows, and checks
once more before it records a release. A round that it merely saw close does not cover such a loss, since the tiers open those numbers a second time.
A database that lacks its `spend.hwm`, as after `nareva restore`, now counts as evidence too.

| Rejected option | Why |
| --- | --- |
| Doubt every interrupted round | Every power failure would need an operator at each hospital. |
| Detect copied files by their inode | It misses volume snapshots, and gives no number of rounds. |
| Wait for every site of the region | One hospital that is offline would stop all others from restarting. |
| Believe any reported round | One faulty site could put all future rounds in doubt. Alone, it now counts up to the next round. |

## What remains

The site can release before the evidence arrives, if each other site of its region is offline or was restored too. From inside that region, the state equals a power failure just before the release.
If all sites and key holders are restored, no protocol can tell the two apart. Receipts in other regions are not used; those regions' own state is, in the national recovery.

## Cost

An accepted doubt can exceed the cap, so raising the cap later frees less. After such a loss, an intact site that missed the last lost round and has not released since its start needs `--confirm-current`.

## Tests

`LostReceiptsTest`, and in `SpendDoubtTest`: `acceptedSpendIsNotLimitedByThePresentCap`, `doubtsALossThatIsFoundAfterItsRoundHasClosedAgain` and `doubtOfALostLedgerSurvivesAdoptionAndRestart`.
