# Withdrawn patients returned, and rejected rows were used

**Found by** model testers, with the manual's commands. [One stored import](one-stored-import.md) has the design and its cost.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A killed import, or an absent rule, left a task on the old rows. | Tasks were imported one after another, and only those with a rule. | One link switches all, and the import deletes every other task's snapshot. |
| After a new path in `node.toml` and an import, the running site imported the old path again. | Any other real path counted as a newer export. | The site watches the path that the import recorded, and renews only that path, with a file that is not older. |
| A restored site counted 2,700 patients for 2,500. | No snapshot meant a first start. | It waits for the command. |
| A site paid for a task whose export the command had just rejected. | The command deleted the snapshot, and the site imported it again. | The verdict is stored with the generation. |
| `consent = { values = ["given"] }` skipped no row. | Rules applied only to selected columns, and never to a query. | `RecordTable` applies every rule, with the first task's types. |
| A site imported for a task whose rule was gone. | Nothing stopped that task's watcher. | It reads nothing without the rule, and the site leaves the task between rounds. |
| An own trainer got the held-out patients, if the import preceded `[trainer]`: an AUC of 1.0 for 0.5. | A snapshot was reused whatever it was written for. | One of another kind is derived again from the stored export. |
| By reading: a failed `readlink` deleted the snapshot. | Any error meant that there was no link. | Only `ENOENT` does. |

**Tests.** `WithdrawalTest`, `TableImportTest.declaredRuleOfAnUnselectedColumnSkipsItsRow` and `queryReadsTheHeaderAndTheRulesOfItsImport`, and the regression cases of `tasks`.
