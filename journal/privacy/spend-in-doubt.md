# A doubt instead of an assumed spend

## Problem

[Format 2](spend-recovery.md) charged a starting site for every round that both tiers might lack. An outside check found intact ledgers charged after a national
restart during a regional outage, after a move that followed the upgrade, and at a first start (69% of the cap). The documented undo, moving `ledger.*` away, also
removed the high-water mark, and a dishonest region then got 9 releases from a budget of 5.

## Options

| Option | Verdict |
| --- | --- |
| Trust an intact ledger | A restored backup looks intact, so this understates the spend after a national restore. |
| Ask the operator whenever format 2 would have charged | Every national restart would stop the sites of an offline region, and every new hospital after the upgrade. |
| **Ask only after a demonstrable loss, at the national tier or in the ledger** | Chosen. It gives up the cases that `docs/reference/ledger.md` lists under its limits. |

## Decisions within it

- The doubt and the adopted headers are one transaction. Format 2 wrote them in turn, so a crash between them left a ledger that looked current.
- Adopting from the mark happens before the region answers. It therefore clears `reconciled_at`, which keeps the evidence across restarts.
- A round that the national tier lost, and in which the region only changed its leader, is still a doubt. Treating it as an ordinary interruption would miss a region and a
  ledger that return to the middle of that round, which is the simulation's planted bug `IGNORE_INTERRUPTED_ROUND`.
- Merging the oldest of 256 ranges used to turn restarts into a loss. Only ranges of one kind merge now.
- An unverifiable header used to be charged at once, so a dishonest region could exhaust an intact ledger. It is a doubt now.
- Only deleting the undo from the manual would leave it dangerous for those who learnt it. The mark now has a name outside `ledger.*`, and only signed entries. The old
  procedure still removes a false charge, and no longer lowers a signed total.
- The command writes to the database of a running site. A site in doubt draws nothing, and checks one row before each decision.
