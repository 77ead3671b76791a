# Old disks from before a growth dropped committed entries

**Found by** a reading of the membership model. `rollback_across_growth.py` shows it on 0.5.0: the national group grows from 3 to 5, the first three return to earlier disks, and all five start. The leader logs that it "continues without" the watermark's entry. The key holders kept the version numbers.

**Cause.** A disk holds the roster too. The three agreed on three replicas, so each took its mark from "all" peers, and they elected a leader without the two new replicas.

| Option | Result |
| --- | --- |
| Ask the replicas that the roster lists | The fence already does, but the old roster lists no new one. |
| Compare with the watermark before the election | It shows that entries are missing, but not who has them. A group that has really lost them must continue. It also needs the tier above. |
| Fetch the roster when the leader finds the watermark missing | Too late: the three have marks and entries of a new term, so the history check refuses the new replicas' disks. Undoing that needs another history check, and its model. Not built. |
| Take no mark until the tier above has answered | It would close the gap. But no region could restart and serve its models during a national outage, nor the national group its numbered versions without key holders. Not built. |
| Fetch the roster, with a timeout, before the first mark of a whole group | Chosen. |

**Fix.** If no peer has a mark, a replica fetches the roster from the key holders or the national replicas, and probes again. It then lists the new replicas, waits for them, and answers no peer that lists fewer.

**Cost.** One exchange at the restart of a whole group, of up to 3 s for each of the replica's keys if a server above hangs. A replica that joins a running group, and a group of one, make none.

**Still open.** If the tier above does not answer in that time, the three cannot tell this start from an ordinary one, and the entries are lost as before. That includes a start of all tiers at once.

**Tests.** `MembershipTest.allOldDisksFromBeforeTheGrowthLoseNoEntry`, in which a replica can now fetch the roster, and `allOldDisksThatCannotFetchTheRosterLoseNoEntry`, which is expected to fail.
