# Memory and messages grew with every task

A model tester ran queries with 3,000 codes each, 27 kB a definition (`limits/4`, `limits/5`). After about 40, the dashboard said that no national leader answers. After 200 to 250, a regional leader ran out of heap.

**Causes.**

- A detailed status had every signed definition, and the dashboard accepts 1 MiB.
- The task index had every definition, and a roster cached 256 parsed tasks of about 0.3 MB each.
- Beyond 256 tasks, each pass of the opening policy missed that cache for every task, and verified its signature again.
- A site copied the spends of all tasks for each entry of its ledger, at every start.

**Fix.** A definition stays in its task's first record, which is off the heap. `TaskTerms` has the few numbers that lists and schedules need. It is computed once for each task and process, and a status carries it instead of the definition. A finished query is recognized without any parse. The roster's cache holds 512 KiB of definitions, and a signature is verified only when it is needed. The dashboard and leader discovery get at most 200 tasks, and `/v1/tasks` is served from a file. A site divides the spends into 128 buckets, and copies one.

| Option | Verdict |
| --- | --- |
| Raise the dashboard's limit | 5,000 tasks would be 135 MB from each replica, each second. |
| Store the terms in the replicated state | A second source of truth, which regions and a recovery would also need |
| Page the operator's status | Not built. It has under 100 bytes a task, so its limit of 32 MiB holds over 300,000. |

**Still proportional to the tasks:** about 0.5 kB of heap each, a scan of the index without parsing in each pass of the policy, and the ids of closed tasks in the checkpoint.

**Measured** with 5,000 generated queries of 27 kB, on loaded cores: a regional replica's live heap went from 28 to 40 MB, and a query from 5.7 s to between 6.5 and 9.3 s. `task list` took 11.3 s the first time, and 3.6 s after that.

**Cost.** `TaskStatus` changes within wire protocol 7.

**Tests.** `TaskSpendsTest`, `TaskStateTest.finishedQueriesCostNeitherAParseNorMuchOfAStatus`; `limits/many_queries.py --check generated`.
