# Old disks from before a growth dropped committed entries

**Found by** a reading of the membership model. `rollback_across_growth.py` shows it on 0.5.0: the national group grows from 3 to 5, the first three return to earlier disks, and all five start. The leader logs that it "continues without" the watermark's entry. The key holders kept the version numbers.

**Cause.** A disk holds the roster too. The three agreed on three replicas, so each took its mark from "all" peers, and they elected a leader without the two new replicas.

| Option | Result |
| --- | --- |
| Ask the replicas that the roster lists | The fence already does, but the old roster lists no new one. |
| Compare with the watermark before the election | It shows that entries are missing, but not who has them. A group that has really lost them must continue. It also needs the tier above. |
| Fetch the roster when the leader finds the watermark missing | Too late: the three have marks and entries of a new term, so the history check refuses the new replicas' disks. Undoing that needs another history check, and its model. Not built. |
| Take no mark until the tier above has answered | It would close the gap. But no region could restart and serve its models during a national outage, nor the national group its numbered versions without key holders. Chosen in the end: a wait is better than a loss. |
| Fetch the roster, with a timeout, before the first mark of a whole group | Tried first. The entries were still lost if the tier above was silent, as in a start of all tiers at once. |

**Fix.** If no peer has a mark, a replica fetches the roster from 3 key holders or a national majority, and probes again. Until they answer it takes no mark, and `status` says so. It then lists the new replicas, waits for them, and answers no peer that lists fewer.

**Cost.** A group of several replicas that restarts as a whole serves no numbered version until the tier above answers. Training needs that tier anyway. A replica that joins a running group, and a group of one, do not wait.

**Limit.** If the servers that answer are rolled back as well, they have no newer roster to give.

**Tests.** `MembershipTest.allOldDisksFromBeforeTheGrowthLoseNoEntry` and `allOldDisksThatCannotFetchTheRosterLoseNoEntry`.
