# A restored ledger showed an old spend without the warning

**Found by** a model tester. After `nareva restore` on an empty disk, `ledger`, `privacy report` and `doctor` showed epsilon 3.956 as verified. The site had spent 11.892.

**Cause.** The backup has the time of the last reconciliation. A starting site clears it if `spend.hwm` is missing, but the commands that only read did not.

**Fix.** A reader takes a ledger with a signed entry and no `spend.hwm` as not reconciled. A ledger without entries has no mark to miss, so `restore` clears its time. `doctor` warns of such a ledger.
Rejected: clearing the time in every restore, which would make a site with an intact mark count interrupted rounds as doubts. The fix has no cost.

**Tests.** Both in `BackupTest`.
