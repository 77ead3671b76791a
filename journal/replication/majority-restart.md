# A majority restarts from its recovery watermark

**Problem.** With one of 3 replicas down, a crash of a second stopped the group until the third returned, or until an operator passed `--override-fence`, which lost committed entries on a volume snapshot.
A disk cannot tell that it was rolled back, so the fence asked every peer. Restart tokens, inode checks and stale markers each covered one more case by guessing.

**Idea.** Only entries that somebody outside has seen need to survive. Store a bound on those outside the group.

## From the first model to the built one

The first model granted an epoch to a named majority, bound to their start ids, and made the store check that each watermark extends the last. Three things did not fit the code.

| First model | Built | Why |
| --- | --- | --- |
| One grant for a majority, with their best log as the mark | Each starting replica claims for itself, and the returned watermark is its mark | No agreement among starting replicas, and no start ids: a claim lives in one process's memory. |
| The store checks that a watermark extends the stored one | A new leader reserves its term, and checks its own log | The store cannot see a log. The reservation is phase 1 of Paxos; without it (`read-without-promise`) an earlier leader's late watermark is lost. |
| Ballots of epoch and term | An epoch is a range of 100,000,000 Raft terms | Ratis compares plain terms. An absent leader can be in any unknown term, so adding 1 is not enough. |

So the store has one operation, and a claim, a reservation and a write are all the same request. `verification/watermark.cpp` was written before the code. It finds no violation in 3.0 million states with 2 epochs of 2 elections,
1.7 million with 3 epochs, and 1.9 million with a lost store. Each of its 8 rules, removed, gives a counterexample.

| Rejected | Why |
| --- | --- |
| Apply no entry before the store has it | Every commit would wait for a round trip to the tier above and its fsync. |
| Store the watermark before a summary leaves | One or two wide-area round trips on the critical path. The national tier already accepts only one summary, which must list every receipt. |
| Epochs from the wall clock, so that no term is ever reused and the history check can go | The main route would be safe only with correct clocks. |
| Use the checkpoint's national epoch | It is claimed by a leader, and a starting majority has none. |

## What went wrong

- **Ratis forces an election only if the last entry is of the current term.** After a jump to a new epoch it never is, and its own timer takes 2.5 to 5.8 s. Two private methods are called by reflection; Ratis is pinned.
- **A leader without a quorum never stepped down** while its only peer refused its appends. It did not count as having lost the leader, so the restarted follower never claimed, and the first real run waited 4 minutes. The tests had restarted both survivors,
  or emptied a disk. `followerRestartsBesideLeaderWithoutQuorum` fails without the fix.
- **An absent replica may have applied an entry that the new epoch dropped.** The model has no state machine, so it did not show this. Such a replica could have answered a read, since it waited only for an index. It now waits for the leader's term too, and stops at the conflict.
- **A leader raised its term on its caller's thread.** The end of the term interrupted that thread during Ratis's write, which stopped the replica. It now uses a thread of its own.
- **I expected the history check to become unnecessary.** It did not: a group still starts without the store if all replicas answer, so terms can repeat. Removing only its rules for formats 1 to 3 let an upgrade overwrite a majority's entries in two of its tests, so they stayed.

## Result

`testing/regression/outages/run_cases.py`, 40 sites, on 32 cores shared with builds (load 30), one run each. Times count from the second replica's start, and include its JVM's start.

| Case | Before | Serves `latest` | The round is served | Wasted releases |
| --- | --- | --- | --- | --- |
| `crash_national_replica_during_maintenance` | Until an operator acts | 6.8 s | 7.3 s | 0 of 40 |
| `kill_national_group` | The same | 6.3 s | 7.4 s | 0 of 40 |
| `crash_regional_replica_during_maintenance` | 110 s, 10 wasted | | 5.9 s | 0 of 40 |

**Cost.** A receipt waits for one more round trip and fsync, at the key holders. No seal waits for a receipt. A regional leader makes one call at the start of its term, and at most one a second while its log grows.
