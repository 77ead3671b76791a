# The final check of the promises

A model tester that wrote none of the product listed what the requirements and the manual promise, recorded the real programs' responses under faults, and checked the record. The machine was shared and its load was 25 to 180 on 32 cores, so no time below is a performance figure.

## The promises

P1 to P9 are those of [the manual](../../docs/design/promises.md), and P1 to P5 are the consortium's requirements. A rule is a name in `testing/regression/history`, and each new one has a planted error that the checker must report.

| Promise | Source | Rule, and its evidence |
| --- | --- | --- |
| A version is on a majority, never lost, and numbered in order | P1 | `P1 *`, `C17 *`: the disks' contents when it is first served, and every file from every national replica at the end |
| Each listed contribution once, and nothing else | P2, P7 | `P2 wrong_count`: each site's trainer adds 1 to a coordinate of its own for each round. New: `P2 site_twice_in_summary`. |
| No unmasked update, and no sum of under 8 sites | P3 | `P3 *`: the files on the aggregators' disks. New: `P3 small_region_in_combination`. |
| Paid before it is sent, one release a round, and one cap over all tasks | P4, P9 | `P4 *`, `P9 *`, `S1`: the ledgers against those files |
| No reader goes back | P5 | `P5 *`: each read against every earlier read of any client |
| A failover loses no receipt and no site | P6, standbys, combinations | `P6 *`, `C7` |
| Training continues | P8 | `P8 *` |
| A site pays only for tasks that it joined, and within their shares | tasks.md | New: `T1`, `T2` |
| A query or an evaluation is paid once, however often it is repeated | queries.md | New: `T3` |
| A paused or closed task opens no round, and a confirmed change lasts | tasks.md | New: `T4`, `T6` |
| A share that is not free is refused | tasks.md | New: `T5` |
| Each task numbers its versions from 0, and its `latest` never goes back | tasks.md | New: `T7` to `T9`, over HTTP and with the Python reader |
| A result never changes, and is the listed sites' truth within its noise | queries.md | New: `T10`, `T11`. Each site has its own count and mean, and a query groups by site. |
| The audit passes | audit.md | `O12` |
| A revoked token is refused by every replica, and an active one by none | read-api.md | New: `A1` to `A3` |

## Runs

Each is one run. `run.py` is the independent recorder. `bench` uses the project's own checker, since the recorder downloads models continuously and names at most 10 sites in a region.

| Run | Commit | Faults | Result |
| --- | --- | --- | --- |
| `bench`: 17 sites, a dense model of 30,000,000 values, 4 rounds | `04a10286` | 8: a regional leader killed, a region isolated and the national leader paused in mid-upload; leaders and a whole region killed after the seal; the national leader wiped while unmasking, and killed after saving | Passed. Every eligible site was in every version, and no upload resent over 1.5 MiB. |
| `bench`: regions of 200 and 8 sites, 500,000 values, 5 rounds | `04a10286` | 5: the large region's leader killed with 100 partial uploads, then paused, isolated and wiped; all its replicas killed, so that a standby finished | Passed, with every eligible site. |
| `run.py --scenario tasks --duration-s 170` | `9c6543c1` | 24 | 59 versions, 1,047 contributions, 41,000 reads. **`T5` failed**, and nothing else. |
| The same after the fix, with `--seed 2 --duration-s 125` | `0184fcd9` | 12 | 46 versions, 1,074 contributions. The second competing addition was refused. Only `O10` failed, by an error of the checker: see the limits. |
| `run.py --scenario combinations --duration-s 300` | `33644fb0` | 9 pauses and partitions of the adding region, the added one or the national leader: 2 during a download, 2 after an addition and 5 at the acceptance | Passed: 26 rounds, each with all 120 sites, with 53 additions and 8 moves to or from standbys. |
| The same, with `--seed 836 --duration-s 215`. The seed was chosen to start with kills. | `0184fcd9` | 8, of which 4 were kills: 4 during a download and 4 after an addition | Passed: 20 rounds, each with all 120 sites, with 48 additions and 6 moves. |
| `run.py --scenario readers --duration-s 1` | `33644fb0` | 7 revocations, with old and empty disks, replicas that were down, a restored region, a restored national group, and a restart of all | 38,136 requests. Only the documented exception served a revoked token. **`O10` failed** once. |

## Concurrent additions committed 139% of the cap

Two `task add` commands each asked for the free 39.6%, and both succeeded. Only the command compared a share with the free one, and it then waited for the round in progress, which can take 15 minutes. No site passed its cap, but the excess would have spent the shares of `main` and the other tasks for good.

| Option | Verdict |
| --- | --- |
| Compare again just before the commit | Shortens the race, and does not end it |
| Compute the free share at the national leader | A second copy of that logic, which also needs the sites' spend |
| **The request states how many tasks the command saw** | The leader refuses it if there are more, and the command plans again. The commit already names the previous record, so the check is atomic. |

`TasksTest.concurrentAdditionsCommitOnlyTheFreeShare` fails without it.

## A restored replica was ready before it had every file

After the national group's restore from a backup, one follower answered `/readyz` with 200 as the recovery ended, while it lacked 13 files of the recovered versions. The other two had them, and so did it at the next scan, 20 s later. The scenario `restores` scans only after the next version, and so cannot see this. It is a known issue, and `readers` can fail on it.

## An isolated replica with an old disk accepts a revoked token

This is the exception in read-api.md, and [a deliberate choice](../enrolment/named-readers.md). The replica answered 89 requests with the revoked token, and refused it 4.8 s after the partition ended. It holds even if `reader revoke` had been confirmed by all replicas.

## Limits of this check

- `combinations` has 27 cases, and a case takes 30 s. The two runs covered 15. At the acceptance, the round often ended before the fault could matter.
- `tasks` never lost the whole national group, and no paid query's round is known to have been refused, so `T3` saw only repeated commands.
- The recorder expected a stored optimizer state at every 32nd record, but the product stores one at every 32nd version of a task. Record 32 was `main`'s version 8. The recorder now counts as the product does; that change was neither run nor reviewed.
- Of two identical `evaluate` commands at once, the later exits with "already exists". It spends nothing, and a repetition prints the result.
- An evaluation's record count and observed rate are compared with the truth, but not its AUC.
- The scenarios `mixed`, `restores`, `key_holders` and `standbys` were not repeated in this check.
- The first planted `T2` added 1% of a query's cost, and the checker did not report it, since that still fitted the share. It now exceeds the share by 0.1%.
