# A checkpoint at the key holders

**Problem.** A restarted national group inferred from the regions whether it had lost data: three routes to a confirmed term, three kinds of evidence and four quorum rules. Four known issues were
gaps in that inference, and each patch had added another rule. Regions also evicted files after 144 versions, so the loss of the national disks after 155 versions lost the approved model.

**Choice.** One quorum outside the aggregators, which each round needs anyway. `verification/checks.tsv` has the counterexample of each simpler draft: one phase, a catch-up by reading, serving an adopted record at once.

| Question | Options | Decision |
| --- | --- | --- |
| When to claim an epoch | Only after a restart, which needs a way to tell a restart from a failover; or in every term | Every term. That deleted the continuity probe and the loss marker. A failover costs 2 more round trips before the leader acts, and needs 5 holders. |
| How a reader learns that a version is certified | Verify the holders' certificate in Java, Python and the audit; or have replicas sign only what 5 holders store | The second. No reader changed, and old versions verify as before. It costs one more round trip between national replicas. |
| How to confirm `latest` | Raft's read index; or 5 holders | A paused leader whose two peers are rolled back passes the read index. So holders, and no read index at all. `latest` now fails with 3 holders down, and survives the loss of the national leader. |
| The holder's store | SQLite; a rewritten file (2 fsyncs); an append-only file | Append-only, with checksums. SQLite would load native code into the process that has the round keys. |
| How to declare a first start | A marker in the data directory; the roster's version; a marker beside the keys | Beside the keys. The systemd units move the data directory, and a holder of format 4 may have none, so an upgrade looks like an emptied holder and is declared by the aggregators' uncertified records. |
| How regions bound their copies | A size limit that pauses rounds; none | None. A full disk already refuses the copy, which holds the version back and stops the next round. |

The region's copy now starts at the commit, beside the replicas' derivations. Before, it followed the signatures and the record's own commit at the region. That pays for the two round trips to the holders.

**Cost.** `nareva bench` with `{"regions":[8,8,8],"dimension":100000,"rounds":40,"regional_replicas":3}`, alternately before and after the switch, on loopback and a shared 32-core machine. The figure is the time from a version's
commit to its first read, over rounds 11 to 40. The load of other jobs decides these numbers, so they show no more than that no large delay was added. Wide-area links to the holders were not measured.

| Run | Before: median, maximum (load) | After |
| --- | --- | --- |
| 1 | 117 ms, 389 ms (51) | 91 ms, 221 ms (30) |
| 2 | 159 ms, 618 ms (54) | 242 ms, 348 ms (93) |
| 3 | 113 ms, 307 ms (37) | 104 ms, 274 ms (44) |

**What went wrong on the way.**

- One recovery can adopt a certificate that too few holders store, and the next may not find it. Its record then has no summaries, so no replica endorses it, and the group would wait for good. Found by reading; the second recovery now discards it.
- An emptied leader raises its own Raft term, and its step-down interrupted the thread that was writing that term. The replica stopped. A test that empties every aggregator found it.
- The leader seeded all holders as soon as one had the reseed order, and the command then failed at the next holder.
- `latest` first answered during a restart's check of the files, since the log was intact. It named a version whose files were missing, and `waive` exited with 0 too early.
- The draft model confirmed a read by the certificates' rank. With their length instead, its counterexample for skipped epochs disappears: 55 million states had no violation. The rule stays, so that no leader exhausts the epochs.
- I expected the aggregator to shrink by some 4,000 lines. The switch took it from 21,332 to 20,355: the client, the certifier and the seeding replace most of what was deleted.
