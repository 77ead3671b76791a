# Review of the promises

A review by a model that wrote none of the code. It listed the promises of the design, the README and `docs/`, wrote workloads for what
the committed ones and the generator omit, and checked their histories with a second checker.

No run broke P1 to P7. Reading found two missing limits and three wrong or incomplete statements. All five are fixed.

## Method

```sh
bin/nareva bench workloads/review/NAME.json --report report.json --history history.jsonl
python3 workloads/review/check_history.py history.jsonl
python3 workloads/review/plant_bugs.py history.jsonl    # on a passing history, such as that of national-restarts
```

`check_history.py` was written from the documents and the event types, without reading the Java checker. It detects all 16 planted bugs.
It is stricter in three ways:

- The Java checker excuses a region's receipts if half of its replicas were down at any time in the round, so a whole-group restart
  that lost them would pass. The script excuses no fault.
- A read must reflect every version that preceded a spec that a site had received. The Java checker compares reads only with reads, so
  it would accept replicas that all lag alike.
- A cost must reach the formula's exactly, not within 0.1%.

Both checkers read the same observers, so they share those blind spots: see `docs/history.md`.

## Runs

Each workload ran once on one heavily loaded 32-core machine (commit 58348e1), and once on four 8-core machines, some with
clocks 3 hours apart (commit 47c7e8d). Both sets had the same outcomes. None was repeated after a failure, since none failed.

| Workload | Faults | Saved rounds | Refusals, all expected |
| --- | --- | --- | --- |
| `national-restarts` | 6 | 7 of 7 | |
| `regional-restarts` | 12 | 7 of 7 | |
| `total-blackout` | 13 | 3 of 4 | The round in which every key holder restarts |
| `long-national-outage` | 2 | 4 of 4 | |
| `long-regional-outage` | 1 | 6 of 6 | One region in one round |
| `rollback-at-cap` | 20 | 2 of 5 | Every round after the cap |
| `uneven-exhaustion` | 6 | 5 of 8 | A region of 7, and two rounds after the cap |
| `single-replicas` | 10 | 7 of 7 | The region of one site |
| `regional-snapshots` | 7 | 14 of 14 | |
| `national-snapshots` | 8 | 80 of 80 | |
| `key-holder-quorum` | 12 | 5 of 6 | The round in which three holders restart |
| `repeated-failover` | 8 | 3 of 3 | |

The script has one finding in each set: `long-regional-outage` omits the 9 receipts of the region that is cut off past the grace period.
That is the documented exception to P6. The most that an upload resent was 1,327,104 bytes. On the single machine, the national snapshot was written in term 4, so
the first pair of wipes in `national-snapshots` preceded it.

Five further runs, on the single machine only, are not committed:

| Run | Result |
| --- | --- |
| Groups of 2 and 4 replicas lose half of their disks at once | 5 of 5 saved |
| A deadline of 4 s, training of up to 4.5 s, a site timeout of 0.3 s, epsilon 1e6 and dimension 1, with failovers at the deadline | 8 of 8 saved |
| One replica's file is corrupted, and another's disk is lost before it is read | 6 of 6 saved |
| A region, a national replica and two key holders never return; then a second region loses its quorum | 3 of 3 saved. The script reports the 8 void receipts of each lost region. |
| Nodes started by `bin/nareva`. `model republish` and `roster publish` loop for 80 s, during 11 kills, 5 of them of the whole national group | 24 commands saved exactly 24 versions. 19 rosters took effect. All 66 rounds were saved. 1,614 reads never went back. `audit` verified versions 0 to 90. |

## Findings

| Finding | Change |
| --- | --- |
| `init` accepted 20,000 sites in one region. By calculation, a region's shares exceed a key holder's 64 MiB request from about 7,000 sites at the widest modulus, and its headers the 4 MiB command from about 9,000. Its sites would pay in every round and never count. | A roster refuses a region of over 5,000 sites. No region of that size was run. |
| The federation's name had no limit, but every header repeats it, and a header has at most 2,048 bytes. | A roster refuses a name of over 128 bytes. |
| `protocol.md` gave an outdated condition for `BUDGET_EXHAUSTED`. | Corrected. |
| `threat-model.md` said that rounds need a majority of each group. A restarted replica can need all its peers, and a round does not need every region. | Corrected. |
| `replication.md` allowed 1, 3 or 5 replicas, and the configuration 1 to 9. It omitted that a leader which reaches only its peers stays the leader. | Corrected. The second is from reading, and remains a weakness. |
| After 8 exhausted sites lose their ledgers, they check in before they adopt their totals. That round is refused with `BELOW_FLOOR`, not `BUDGET_EXHAUSTED`. None of them pays. | None. |
| Two sites that start at once on one machine can log `Failed to delete old native lib` from SQLite's loader, and then run normally. | None. |

## Mistakes of the review

- The first `rollback-at-cap` wiped at most 4 of 14 sites. A region of 4 gets no spec, so it would have passed even if they had forgotten their
  spend. It now takes the ledgers of 8.
- The script first allowed 500 ms between clocks, and so reported stale reads in 8 of the 12 histories from several machines. It now bounds
  each offset from the order of events, and needs no tolerance.
- It first computed costs in floating point with a tolerance of one unit, and reported understated spends at epsilon 1e6, where a cost exceeds 2^53.
  It now uses decimal arithmetic and no tolerance.

## Promises and evidence

Workloads were run for this review. Tests are cited by their names; the review did not run or read them, except `ProvisionerTest` and `FederationFileTest`.

| Promise | Evidence | Gap |
| --- | --- | --- |
| P1: a version is on a majority, is never lost, and numbers increase | `national-restarts`, `national-snapshots`, `total-blackout`, the corruption run | SIGKILL keeps the page cache, so these runs cannot show a missing fsync. |
| P2: each listed contribution once, and nothing else | The fingerprint of every version in every run | |
| The server step is reproducible | `audit` in the operator run; `TamperingTest` | Histories do not check it. |
| P3: no unmasked update, no sum of under 8, one manifest, 5 approvals | Every run; `uneven-exhaustion` for a region of 7; `key-holder-quorum`; `CheatingAggregatorTest` | Payloads are sampled. Nothing here tests cryptographic strength. |
| P4: ledger first, within the cap, no new noise on a retry | `rollback-at-cap`, `uneven-exhaustion`, `regional-snapshots`; `SiteRecoveryTest` | It does not hold if a site and its whole region lose their data, or the region lies. Both are documented. |
| P5: reads never go back | Every run, with deposed, paused and wiped replicas | A workload's readers share one process. |
| P6: receipts hold and uploads resume | `regional-restarts`, `long-national-outage`, `repeated-failover` | Receipts are void in a refused round or region. Only `repeated-failover` has payloads above the 2 MiB limit. |
| P7: a late update enters no other round | `long-regional-outage`, `repeated-failover`, the short-deadline run | |
| P7: records stay at the site | The marker in runs of 1,024 values or more; `MarkedRecordsTest`, `MonitoringTest` | The search is literal. Timing is not hidden. |
| Every round ends; silence and grace count only with a quorum | Both long outages, the permanent losses | Not while the national group has no quorum. |
| Rounds continue with a minority of replicas and 2 key holders down | `key-holder-quorum`, the permanent losses | No workload can cut one route and keep the others. |
| The fence: a wiped replica rejoins, and a restarted group resumes | Both restart and both snapshot workloads; `OldDiskTest` for the stalls and the override | Groups of 6 to 9 replicas were not run. |
| A leader is replaced within 5 s | `leader-recovery` | Not measured here. |
| Corrupt files are repaired; a failed disk acknowledges nothing | The corruption run; `PayloadsTest`, `FailureTest` | |
| Any dimension from 1, one replica, a period above 0 | `single-replicas`; dimensions 2,047 to 2,049 in three others | 400,000,000 values, 20,000 sites and a 20-minute period were not run. |
| Refusals name their cause, and an exhausted budget costs nothing more | `rollback-at-cap`, `uneven-exhaustion`; `NationalPolicyTest`, `SiteStateMachineTest` | |
| Faulty sites are left out or barred; two integrity failures pause training | `FaultySiteTest`, `GroupTransitionsTest` | Not combined with crashes. |
| A failed trainer releases noise; the sandbox hides keys and the network | `SiteRoundTest`, `CommandTrainerTest` | No workload uses an own trainer. |
| Read API: immutable versions, errors 400, 404 and 503, TLS and token | The operator run, at both tiers, for 400 and 404; `ReadApiTest` | |
| Publication saves one version, also across a failover | The operator run; `PublishModelTest` | No wipe or partition during a publication. |
| A roster takes effect between rounds and never goes back | The operator run; `EnrolmentInputTest` | Its rosters had the same members. |
| Adding, removing, revoking, renewing and replacing members; refused changes; `doctor` | `EnrolmentTest`, `EnrolmentInputTest` | Not under random faults. |
| Restoring the national group, and `skip-rounds` | `RestoreTest` | No test is named for the loss of a whole regional group, or for an upgrade. |
| The audit detects each forgery; `ledger` and `privacy report` | `TamperingTest`, `AuditorTest`, `BudgetAndAuditTest` | |
| Mutual TLS, authorization, message and call limits | `RpcServerTest`, `AuthorizationTest`, `SessionResumptionTest` | No test is named for the limits of 128 uploads and 192 downloads. |
| Accounting, the sampler, masking and packing | The script's own cost, epsilon and unpacking; the tests of `privacy` and `masking` | See `review-cryptography.md`. |
| `status`, metrics, alerts, the dashboard and logs | `FederationStatusTest`, `MonitoringTest`, `DashboardTest`, `alerts-test.yml` | |
| CSV and configuration files as users save them | `CsvRecordsTest`, `FederationFileTest` | |
| Performance figures, the release archive and the systemd units | | Not reviewed. |
