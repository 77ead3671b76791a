# Independent check of the recovery rules

A model that wrote none of the product's code did this check. It is not a human or expert review.

## Method

A Python harness that shares no code with `bench` ran the release archive's commands as separate processes on loopback. It is not in this repository.
Each of its 10 federations had 3 national replicas, 7 key holders, 1 or 3 regions of 8 or 9 sites, and at most 200,000 values. The JVMs ran without C2, to start
faster. The machine was shared and its cores saturated, so the times below are no performance figures.

The harness recorded every read of `latest`, the hash of each version's files, the manifests, the ledgers and the nodes' logs.

| Promise | Check on the record |
| --- | --- |
| P1 | A number has one hash, the chain links, and every file has the same bytes at every reading. Every version is read at each national replica after restarts, wipes and restores. |
| P2 | A manifest lists distinct sites. In the fault run, each site's trainer changes only its own coordinate under little noise, so the aggregate counts each site: once if listed, otherwise never. |
| P3 | Each listed region has 8 or more sites. Masking itself was not checked. |
| P4 | Each listed or accepted release is in the ledger, from before its acceptance. A site has one header a round. Its total is at least the sum of its draws, and within the cap. |
| P5 | No read returns less than one that ended before it began, at any replica. |
| P6 | Each site with a receipt is listed, if its region is. Resumption of uploads was not checked. |
| P7 | Each header has its version's round. No server's file holds a marker from the records. |
| P8 | A version follows each repair within 2 periods, the deadline and the stated wait. |
| P9 | A total is at most the sum of the draws, and no entry is `assumed`. Nobody pays 30 s into an outage of 3 key holders, or of 2 of 3 regions. |

The fault run has 17 faults in mid-round, in a seeded order. The leader of each tier is killed, frozen, cut from both peers or one, wiped, and given an old disk. Two key holders and a region's
sites are killed, and one site is wiped and restored. Slow and hung disks were not tested.

## Results

These are of one full run at `84f9553e`, which took 419 s on 14 cores. No history had a wrong sum, an older read or a wrong spend. The fault run alone had 71 versions,
1,906 releases and 2,122 reads. The checker reported each of 17 errors planted in that history, one for each of its rules.

| Failure of 0.2.0, repeated | Result |
| --- | --- |
| Restore from the backup of a follower at 20 kB/s | Every version was served. The backup lacked the newest record too, so the harness deleted the previous version's aggregate to get a record without a file. |
| A region is off during national restarts in mid-round, by SIGTERM and SIGKILL | No charge or operator step |
| A site misses format-1 rounds and is moved; a region first starts after the upgrade | The same, with about 7 rounds of format 1 instead of 1,500 |
| A national restore during a regional outage | Only that region's sites were in doubt. They joined at no cost after `--confirm-current`. |
| `ledger.*` is removed after 5 of 5 releases, and all aggregators are wiped | No further release |
| Power failure of all nodes after a spec | Nobody paid for that round. |
| Trainers of 8 s with a spec 22 s late; 3 s after a quick trial; a slow trial; 400,000 records at 2 sites for 5 rounds | No wasted release. The trial was retried, and `doctor` showed the margin. |
| A region is missing at the first start, at a restart of all servers, or during a national restart and a regional election | A version after 35 to 48 s, which includes the wait of 30 s |
| 2 of 3 regions are down | All 117 reads of `latest` succeeded. After a national restart, `status` exited with 1. |
| 1,100 idle readers, with 1,024 descriptors | Both tiers kept serving and training. |
| Calibration | The version said `uncalibrated`. `recalibrate` changed the slope from 4.82 to 0.97 on other records. |
| A running variance | Refused unless frozen, and then kept bit for bit. PyTorch was not used. |
| Spreadsheet spellings; `"0,95"` beside `1.015` | The clean file's scores; an error that names the cause |
| 38% of a site's rows are withdrawn; its file is invalid | It loaded the shorter file; it declined. |
| 11 conditional and range requests; SIGTERM for `up` | As in RFC 9110; it exited in 1 s. |
| A site is missed in the upgrade | Not fixed: finding 1 |

An upgrade of a running 0.2.0 federation by the changelog kept every file's bytes, also through a later wipe and a restore. Site, regional and national backups were restored.
After each of 4 kills of an idle leader, `latest` answered within 1.9 s, and the next version was at most 2.7 s late. A run at `64cf447a` had 4.5 and 4.9 s.

## Findings

1. A site that stays at 0.2.0 logs one retry warning, and never `PROTOCOL_MISMATCH`. Its region names it, and it spends nothing.
2. A served version lost its files when all national disks were wiped 2 s later, while the regions were still copying it. The group appended a `restored` version, and the audit passed.
   The documents allow that, so the scenario now waits for a regional copy.
3. With 1 of 3 regions up and an unwitnessed newest record, `waive` is accepted, but `latest` answers 503 until a second region returns. The design requires that; the harness had expected an answer.
4. `restore` omits the empty snapshot directory, so the restored replica logs errors with stack traces at its start. The directory was still absent 2 minutes later, and `takeSnapshot`
   does not create it, so snapshots probably fail there. That was read, not run.

Findings 2 and 3 failed that run. The two changed scenarios have not run to their end since.

A first run with all 156 JVMs on 7 cores reached its time limit, at load averages of up to 240. It exceeded the P8 limit twice, by 7 and 14 s, and `latest` once took 5.9 s after a kill. It broke no other promise.

## Fault tests changed since 0.2.0

The review read the diffs of the recovery, replication, simulation and leader tests and of the benchmark's checker and runner, and compared the names of all test methods.

| Less strict, without a reason in the design | Outcome |
| --- | --- |
| `FailoverCheck` skips `LOST_RECEIPT` after any restore of the region in that round, even from the leader's current disk. | Now documented, and not narrowed. |
| `Run.handleStop` resumed a `start_paused` federation after any restore, a regional one too. | Now only after a national restore. |
| `RevokedKeysRecoveryTest` expects the forged chain for the input on which 0.2.0 rejected it. | Accepted: it needs revoked national keys and a dishonest region, and the earlier rule could drop the last copy of a served record. The manual states the limit. |
| The two tests of round 1's wait for starting nodes were deleted with `DerivedTimeoutsTest`. | Successors were written for `FailureDetectorTest` and `EarlySpecTest`. |
| The P1 disk scan looks only for a version's inputs, as the design allows, but also omits a checkpoint's optimizer state. | Open. That file can be replayed, and the benchmark reads all weights again at its end. |

| Changed with the design | Why it is as strict |
| --- | --- |
| `HandoverTest`, `SlowLeaderTest` | `LeaderHealthTest` keeps the four partitions with their limits, and adds faults. Its capped leader has at most 8 Mbit/s in a round, where the deleted test had 50 Mbit/s while idle; the new rule concerns due steps. |
| `SpendRecoveryTest`, `SpendSchedule` | They require exact totals where they allowed assumed spend, and fail on a needless doubt. |
| `RestoreSchedule` | It excludes only the stated limit, a quorum that depends on a region that lost data. Two new planted bugs replace those of "confirmed" regions. |
| `PayloadsTest` | Payloads left Raft's acknowledgements. `PayloadCopiesTest` has the two races that the design names. |

## The repeat on the final code

On `81f77bf`, 9 of the 10 scenarios passed, among them the two whose expectations had been changed to the documented behaviour. In `records`, every spreadsheet spelling gave its clean score,
but the check also demands more than 3 distinct scores, and that run's sparse model gave 3. The same cases with dense random weights gave 7 distinct scores, all equal to the clean ones.
The missing snapshot directory did make a restored replica's first snapshot fail; `SnapshotTest` now covers it.
