# Counts, results and the approved model after a national restore

**Found by** model testers (`operator/1`, `operator/3`, `operator/4`, `access/7`, and the history check's rule `O10`).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `main` was finished at 2 of 7 versions. | Its count was all rounds less a counter that only the log had. | The checkpoint has the count. Forgotten rounds count for no task. |
| The approved weights were 404, although a region served them. | A recovery fetched only input files, and published nothing of a lost version. | It also fetches an approved version's model, and lists it as a copied file. |
| A query had no result after its files returned. | Readers took the latest version, a restored copy of version 0. | They read version 1. |
| A restore could undo `resume` and `readmit`. | They returned before the key holders stored them. | Every control waits. |
| A follower was ready without 13 recovered files. | Readiness ignored files for which no leader had counted the replica. | After a recovery, a replica is ready only once it has had the whole archive. |

**Tests.** `ConfirmedFactsTest` sets the facts, then restores, loses and reseeds the national group with a restart at each step. `NationalRestoreTest.pauseIsConfirmedOnlyOnceItSurvivesARestore` and `RegionalCopiesTest.nationalReplicaIsReadyOnlyWithTheRecoveredFiles` have the last two rows.

**Cost.** With several tasks, each refused round of `main` causes one checkpoint. `resume` and `readmit` fail while fewer than 5 key holders run, although they take effect.

**Not fixed.** A closed task's `latest` stays the restored model after its files return. The returned versions are readable by number.
