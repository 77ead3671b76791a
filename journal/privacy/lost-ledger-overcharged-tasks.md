# A lost ledger was charged for tasks that it had not joined

**Found by** a model tester's recorded history `tasks`, as rule C7.

**How it showed.** Three sites had lost their ledgers. Each then charged `main` for all its earlier releases, and left `main` early. That breaks P9.

**Cause.** A header stated the total and its own task's part. The rest counted toward every other task that could have caused it.

| Option | Verdict |
| --- | --- |
| The aggregators keep each site's last header of each task | A site cannot tell that they withhold a later one, so they could exceed its rule. It also grows with sites times tasks. |
| Omit closed tasks from the header, and charge them nothing | Dishonest aggregators can ignore a close, and would get the share twice. |
| Every task in each header | A region's 5,000 headers must fit one log command, which leaves about 138 bytes beside the longest names. |
| `main` and the most recently paid tasks, with the last round of any omitted one | Chosen. |

**Fix.** `Header.other_tasks` has 256 bytes less the federation's name, at about 21 bytes a task. A task that it omits is charged only for rounds up to `omitted_round`, so one that the site never joined costs nothing until the list has overflowed. The site signs the field, and nobody else reads it.

**Tests.** `TaskSpendsTest`, `TasksTest.tasksAndTheCapSurviveTheLossOfTheNationalDiskAndOfALedger`.

**Cost.** 3 bytes a header with one task, and at most 260 with many.

**Still open.** A task that had started before the newest omitted release, and is not listed, is charged as before: `lostLedgerRecoversTheSpendOfATaskThatPausedForManyQueries` is expected to fail. An exact split of any number of tasks needs a store beside the header, with a hash in it, at all three tiers. Headers of 0.5.0 have no split.
