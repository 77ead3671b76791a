# Tasks

A new column or another label needed a second federation, with new keys and a second ledger. Each reported epsilon 3, while the same patients had spent 4.41.

## Who authorizes a task

| Option | For | Against |
| --- | --- | --- |
| A table in the roster | No new document. The key holders already certify and recover rosters. | The offline root key for every monthly model and every one-round query. Every roster would carry all tasks. |
| The national majority's signature on the task's first record | Survives any change of operators. | Privacy must hold against dishonest aggregators, who could then choose which columns a site reads. |
| **An operator's signature, in the task's first record and in every spec** | Sites, holders and auditors verify it from the spec and the roster alone. | A renewal would end its tasks, so the roster now keeps an operator's former keys until a revocation. Each spec is about 1 KB larger. |

The operator's key is online, so it is not the limit. The site's policy is: no rule, no task. A rule bounds each matching task. One bound for all tasks of a rule would also stop an operator from
multiplying ids, but a lost ledger cannot attribute its past to rules, and every rule would have had to assume all of it.

## Numbers

| Option | Against |
| --- | --- |
| One chain for each task | Every argument about the holders' checkpoint, recoveries and regional copies again, for many chains. |
| One chain, with `number` and `previous_hash` within the task and two new fields for the chain | Readers of 0.4.3 would keep working. But every internal use of `number` as an index changes, and a missed one is a safety bug. |
| **One chain as it is, and a `TaskPosition` that follows from the earlier records** | Old readers reject versions after a second task. A missed place only displays a wrong number. |

The key holders' code did not change. `TaskIndex.derivePosition` is the one rule, for the state machine and the audit. A federation with one task has no such field, so its records, specs and
headers keep their bytes, and the index reads only the last record. Its speed was not measured.

Pauses could have been records, as approvals are. They are in the holders' `Controls` instead, where they act during a round and use no version number.

## Settings

About 150 places read `roster.getSettings()`. Passing a task to each would have touched most files. `Roster.selectTask` and `NodeConfig.selectTask` return views with the task's settings, so the trainers,
the import, the server step and the `model` commands work for any task almost unchanged. The price is two copy constructors, and heaps that are still sized for the first task, which limits a task's dimension.
Those limits come from the heap formulas. One run confirmed an own model of 4,194,304 values beside a first task of 1,000, under the hospital unit, with 8 sites in their own processes.

## Spend after a lost ledger

A header has its task's own total. A map of all tasks in each header would be exact, but 5,000 headers must fit one log command. Charging the unattributed spend to every task would keep a site out of all
later ones. So a definition has a signed `first_round`, and a task is charged at most its allowance for each lost round since then.

The first run of the recovery test failed here. After a national restore `status` shows round 0, so the next task was signed with `first_round` 1, and the site without a ledger declined it.

## Turns

Replicating each task's last opening would have put elapsed times into proposals, which then differ at each evaluation. The leader keeps them in memory, and a failover delays a task by less than a period.
A check-in names its task, so a change of task costs one round trip for new check-ins. A site holds its answer while it imports a new task's records; declining would have delayed each new task by a period.

## A run on Diabetes 130

One run at `014925b6`: `nareva up` with the example's 48 sites, a dimension of 400,000, and epsilon 3 under the patient unit. The AUC is on the 20,555 held-out records, within 0.012.

| Task | Share | Rounds | AUC |
| --- | --- | --- | --- |
| `main` | 30% | 10 | 0.671 |
| A further column, from `main` | 2.5% | 4 | 0.672 |
| The same again, from that task | 2.5% | 4 | 0.660 |
| The same, from zeros | 2.5% | 4 | 0.650 |
| Another label: any readmission | 10% | 4 | 0.675 |

The audit verified all 31 records, at a spend of epsilon 1.997. A start from the last model helps, but less with each month: a run adopts the weights and not their precision, so its noisier rounds replace
what earlier ones knew. Carrying the averaged Hessian over needs a new mechanism, and is not built.
