# Review of the promises

Two passes, each by a model that wrote none of the product. Each listed the promises of the design, the README and `docs/`, wrote workloads for what
the committed ones and the generator omit, and checked their histories with a second checker. No run broke P1 to P7 outside their documented limits.
The [second pass](#second-pass) followed the changes to quantization, payload relay, failover and share forwarding.

## Method

```sh
bin/nareva bench workloads/review/NAME.json --report report.json --history history.jsonl
python3 workloads/review/check_history.py history.jsonl
python3 workloads/review/plant_bugs.py history.jsonl    # on a passing history, such as that of national-restarts
```

`check_history.py` was written from the documents and the event types, without reading the Java checker. It detects all 27 planted bugs.
It is stricter in three ways:

- The Java checker excuses a region's receipts if half of its replicas were down at any time in the round, so a whole-group restart
  that lost them would pass. The script excuses no fault.
- A read must reflect every version that preceded a spec that a site had received. The Java checker compares reads only with reads, so
  it would accept replicas that all lag alike.
- A cost must reach the formula's exactly, not within 0.1%.

Both checkers read the same observers, so they share those blind spots: see `docs/design/history.md`.

## Runs of the first pass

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

## Findings of the first pass

| Finding | Change |
| --- | --- |
| `init` accepted 20,000 sites in one region. By calculation, a region's shares exceed a key holder's 64 MiB request from about 7,000 sites at the widest modulus, and its headers the 4 MiB command from about 9,000. Its sites would pay in every round and never count. | A roster refuses a region of over 5,000 sites. No region of that size was run. |
| The federation's name had no limit, but every header repeats it, and a header has at most 2,048 bytes. | A roster refuses a name of over 128 bytes. |
| `protocol.md` gave an outdated condition for `BUDGET_EXHAUSTED`. | Corrected. |
| `threat-model.md` said that rounds need a majority of each group. A restarted replica can need all its peers, and a round does not need every region. | Corrected. |
| `replication.md` allowed 1, 3 or 5 replicas, and the configuration 1 to 9. It omitted that a leader which reaches only its peers stays the leader. | Corrected. The second is from reading, and remains a weakness. |
| After 8 exhausted sites lose their ledgers, they check in before they adopt their totals. That round is refused with `BELOW_FLOOR`, not `BUDGET_EXHAUSTED`. None of them pays. | None. |
| Two sites that start at once on one machine can log `Failed to delete old native lib` from SQLite's loader, and then run normally. | None. |

## Mistakes of the first pass

- The first `rollback-at-cap` wiped at most 4 of 14 sites. A region of 4 gets no spec, so it would have passed even if they had forgotten their
  spend. It now takes the ledgers of 8.
- The script first allowed 500 ms between clocks, and so reported stale reads in 8 of the 12 histories from several machines. It now bounds
  each offset from the order of events, and needs no tolerance.
- It first computed costs in floating point with a tolerance of one unit, and reported understated spends at epsilon 1e6, where a cost exceeds 2^53.
  It now uses decimal arithmetic and no tolerance.

## Second pass

Only one of the first 12 workloads has payloads over 2 MiB, so they barely exercise relays, and their resend limit cannot fail. The 11 new ones have
payloads of 3.5 to 14 MB.

| Workload | Faults | Aimed at | Saved rounds |
| --- | --- | --- | --- |
| `receipt-on-two-disks`, `receipt-on-three-disks` | 28, 19 | A bare majority holds a payload; holders lose their disks before, with and after a failover | 6 of 6, 5 of 5 |
| `version-on-two-disks`, `version-on-three-disks` | 13, 19 | The same for summaries and versions | 6 of 6, 5 of 5 |
| `relay-faults-of-three`, `relay-faults-of-five` | 28, 17 | Followers that fail in mid-upload, alone and with the leader | 6 of 6, 5 of 5 |
| `corruption-and-failover` | 36 | A successor whose copy is damaged | 6 of 6 |
| `large-rolling-wipes` | 27 | Readiness after a wipe | 10 of 10 |
| `batched-failover` | 9 | Acceptances of 120 sites that share log entries | 5 of 5 |
| `forwarded-shares` | 13 | Key holders that restart after opening shares; forwarded shares of a region that is left out | 6 of 7; three holders restart in one |
| `late-sites` | 12 | Late releases, and buffers that sites share | 6 of 6 |

The script had no rule for noise at all. It now checks the quantization step, the modulus's range, and the variance pooled over a history, which
detects 15% less noise; the Java rule needs 68% less in one release. It also gained rules for reused masks and draws, two specs or two regional lists in a round,
an upload before its reservation, a receipt missing from a summary in a refused round, and a history without the events that a rule needs.

| Commit | Machines | Runs | Result |
| --- | --- | --- | --- |
| `1e47e77` | One, overloaded | 10 new workloads | In one, a fault never fired. |
| `8280e97` | One | Real nodes: wipes and kills, then 9 ledgers and their whole region lost after 7 of 12 planned releases, and `ledger --adopt` | Exactly 12 versions, then `BUDGET_EXHAUSTED`. `audit` verified all. A running site, a truncated manifest and an older one changed nothing. |
| `c6656bb` | One, overloaded | The first 12 | Passed |
| `0c1f360`, `f1ebad3` | One, overloaded | The 11 new ones | In one, two faults never fired. |
| `974c043` | One; then 3 hosts of 6 cores each, some with clocks 3 hours apart | All 23, with 326 faults, in both settings | Passed |
| `974c043` | 11 hosts of 4 cores | `external-faults`, with the faults that `docs/design/promises.md` lists | 70 of 70 saved, 2,451 receipts, 13,963 reads, no finding |
| `974c043` | The same | `external-faults`, with 24 power losses at random times, 13 of them of a whole tier or all sites | 70 of 70 saved. The script reports 55 uploads that resent over 2 MiB, all in 2 rounds in which every regional replica lost power: prefixes are not fsynced. |
| `dc68445` | 3 hosts each; one | All 23; the 11 that depend most on readiness, which that commit changed | Passed |
| `dc68445` | 11 hosts | `external-faults`, with a power loss of each tier, two full disks, and a national machine replaced in round 40 | 70 of 70 saved, no finding |

Without corruption, the most that a review workload's upload resent was 1,572,864 bytes.

| Finding | Change |
| --- | --- |
| Only a leader reports an acceptance. When entries committed while it had lost its quorum, the runner's `accepted` trigger never fired. | It now also fires at a seal that lists that many children. The first fix covered only regions, and the national tier then failed in the same way. No workload was changed. |
| A follower's complete copy was damaged before its acceptance, and that follower became the leader. It failed the upload 4 times in 1.5 s, until the deletion pass removed the file, and the site resent all 7 MB. | `promises.md` now states this limit, which only `history.md` had. |
| Three replicas each had another file of one version damaged. Seconds later only one of them held the whole version, although each file had two intact copies. The script reports this as P1. | `promises.md` states that repair waits for a read or the scrub. |
| The script reports the void receipts of the region that `forwarded-shares` partitions past the grace period. | None: a documented limit. |
| A leader that was partitioned from its children stepped down after 3 to 5 s. One that was partitioned from its upstream took 12 to 16 s. In several handovers the successor was partitioned too, or had not been reconnected yet, which added up to 9 s. | None. No site missed a round. |
| One version took 20 s to save with 2 of 5 replicas partitioned. The first guess was two bulk timeouts. An unrelated run on the same disk stalled for the same first 14 s, and the delay did not recur. | None. |

### Changed tests

| Test | Judgement |
| --- | --- |
| Three cases in `PayloadsTest` no longer require that an applied entry's payload is on the disk. | That follows the new rule for committed entries. Their replacements fail when the payload check, the wait before a vote, or the fetch before readiness is removed from the product. |
| `leader-recovery.json` gained `period_s` 8. | The old file passed once more here, with 4.1 s in round 4. The logs show that the restarted replica got its mark about 1 s before its leader was paused, so two faults overlapped. The 5 s limit no longer covers that case. |
| The runner waits for a `corrupt` fault's target to store a file. | The fault must still fire. |
| `missing_noise` and `SiteRoundTest` divide `sigma` by the step. | As strict, since the step is checked too. |
| `SnapshotTest`, `NamedFailureTest`, `CampaignCommandTest` | Stricter, or no longer skipped on few cores. |
| `LinkProxyTest` allows 4 MiB more in flight. | Looser, for the kernel's send buffer. It tests the benchmark's proxy, not a promise. |

## Promises and evidence

Workloads were run for this review. Tests are cited by their names; the review did not run or read them, except `ProvisionerTest`, `FederationFileTest`
and those above.

| Promise | Evidence | Gap |
| --- | --- | --- |
| P1: a version is on a majority, is never lost, and numbers increase | `national-restarts`, `national-snapshots`, `total-blackout`, both `version-on` workloads, `large-rolling-wipes`, `external-faults` | Only the power losses of `external-faults` can show a missing fsync. |
| P2: each listed contribution once, and nothing else | The fingerprint of every version in every run | |
| The server step is reproducible | `audit` in the operator run; `TamperingTest` | Histories do not check it. |
| P3: no unmasked update, no sum of under 8, one manifest, 5 approvals | Every run; `uneven-exhaustion` for a region of 7; `key-holder-quorum`; `CheatingAggregatorTest` | Payloads are sampled. Nothing here tests cryptographic strength. |
| P4: ledger first, within the cap, no new noise on a retry | `rollback-at-cap`, `uneven-exhaustion`, `regional-snapshots`, the `ledger --adopt` run; `SiteRecoveryTest` | It does not hold if the region lies, or for releases in no version if a site and its whole region lose their data. Both are documented. |
| P5: reads never go back | Every run, with deposed, paused and wiped replicas | A workload's readers share one process. |
| P6: receipts hold and uploads resume | `regional-restarts`, `long-national-outage`, `repeated-failover`, `batched-failover`, the `receipt-on` and `relay-faults` workloads | Receipts are void in a refused round or region. A summary's resent bytes are not measured. |
| P7: a late update enters no other round | `long-regional-outage`, `repeated-failover`, `late-sites`, the short-deadline run | |
| P7: records stay at the site | The marker in runs of 1,024 values or more; `MarkedRecordsTest`, `MonitoringTest` | The search is literal. Timing is not hidden. |
| Every round ends; silence and grace count only with a quorum | Both long outages, the permanent losses | Not while the national group has no quorum. |
| Rounds continue with a minority of replicas and 2 key holders down | `key-holder-quorum`, `forwarded-shares`, the permanent losses | |
| A leader that cannot reach its children or its upstream steps down | `external-faults`; `HandoverTest` | No workload can cut one route on one machine. |
| Quantized releases have their noise, and totals do not overflow | Every history of the second pass | The proof has its own review. |
| The fence: a wiped replica rejoins, and a restarted group resumes | Both restart and both snapshot workloads; `OldDiskTest` for the stalls and the override | Groups of 6 to 9 replicas were not run. |
| A leader is replaced within 5 s | `leader-recovery`: 0.9 to 1.2 s, and 4.1 s with a second replica starting | One run. |
| Corrupt files are repaired; a failed disk acknowledges nothing | `corruption-and-failover`, the full disks of `external-faults`; `PayloadsTest`, `FailureTest` | |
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
