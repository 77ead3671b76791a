# Status

Release 0.6.0 writes format 6, and opens formats 1 to 5. All authors and testers were models. [Known issues](../README.md#known-issues) lists the open bugs.

## Fixed since 0.5.0

The [changelog](../CHANGELOG.md) has the list: failed reads, facts without a durable home, rows that decided a decline or outlived a withdrawal, memory that grew with the history, and misread cells and codes.

Three model testers of 0.5.0 found 15 further bugs. Twelve are fixed; the three that waste budget are `access/12`, `access/13` and `core/5`. Four more tested the fixes, and found 15, about half of them caused by the fixes. All are fixed but a moved site directory. The fixes for those 15 have had no tester.

## Tried, and failed

| Bug | Attempt |
| --- | --- |
| A renamed export with a second header or a multi-line cell is misread | Both fixes let one patient remove thousands of other patients' rows, and were [undone](records/unattended-misreadings.md). |
| Old disks from before a growth lose log entries | [Narrowed](replication/rollback-across-a-growth.md) to a rollback of the tier above too |
| Probes understate a fast region, which refuses rounds that 0.5.0 saved | Two changes to the probes [did not help](rounds/upload-admission.md#on-real-hosts-probes-understate-a-fast-region). |
| `overload.json` in 30 s | [No change shortened round 1.](performance/slow-is-not-dead.md) |
| A region of 500 in half of the time | A relay to the third replica [lost on real hosts](performance/regional-takeover.md), and was removed. |

## Do next

1. The understated rate, and testers for the busy region: admission, download turns, direct copies, the CPU comparison and the longer timeouts. None has had one, nor have the fixes for emptied key holders, lost ledgers, lost files and whole-group restarts. Find why a national replica exited under overload, and why [a region's first probes carried nothing](rounds/failed-probes-delayed-a-round.md).
2. Tasks that share one sequence of rounds, fixed timeouts, and the causes that `status` names. Each has a case in `EXPECTED_TO_FAIL` of `testing/regression/run_cases.py`, or a row in the known issues.
3. The coverage of intervals, the hospital unit's oscillation, and `RiskCalibrationTest`'s epsilon.
4. The required figures of a long history, and a faster national recovery: it fetched 55 files a second, or an estimated 2.7 hours for five years.
5. `nareva.neural` checks its operations before the network gets a record, but after the trainer has loaded the file. A prefix rule and a stolen signing key have only [stated bounds](privacy/limits-of-rules-and-keys.md).
6. The tests that were loosened before 0.5.0, a recorded history in CI, and the promises that 0.5.0 weakened.

Tests that a second reader found weaker: `FileRetentionTest` checks two copies only for the newest 2 versions. `ReaderAccessTest` no longer requires a region that restarts alone to serve tokens, which is the cost of never accepting a revoked one.
A model that did not write them read the changes to `Shaper`, `SiteObserver`, the history's rule for 403, and the tests of membership, readers, seeding and authorization, and found them as strict. No rule checks the offset of a site's direct copy, and the simulation has no admission. The two scripts in `congestion/` have had no second reader.
These changed scripts have had no second reader: `site/multiline_cell.py`, `history/faults.py`, `operator/restore_with_servers_down.py`, `tasks/rule_export_declaration.py` and `tasks/upgrade_without_import.py`.

## What the fixes cost

| Figure | 0.5.0 | Now |
| --- | --- | --- |
| `tenth.json`, worst round of three alternating runs, 32 idle cores, `33c0cffa` | 7.7, 7.7, 7.7 s | 7.8, 7.7, 7.7 s |
| Import of 1,000,000 CSV rows, loaded machine | 18.1 to 20.8 s | 21.4 to 23.5 s |
| `derive` of 150,000 FHIR stays, loaded machine | 7.9 to 9.3 s | 8.7 to 10.5 s |

`main.json` on one such machine saved all 5 rounds with all 1,253 eligible sites, in 48.8, 51.0, 55.8, 60.5 and 42.3 s. `bench` exited with 1. The fourth round exceeds that workload's limit of 60 s; the rest of its report was not read, and 0.5.0 was not run beside it.
`records normalize` is the one new command, and `roster sign --adopt-record` a new option; each serves a fix.
A group that restarts as a whole now waits for the tier above. A real failure during an overload is found up to 30 s later. A region of 500 uploads up to a third more bytes.

## Targets that are missed

[Performance](../docs/performance.md) has every speed figure with its method and commit, and marks each miss. [Where the time goes](performance/where-the-time-goes.md) says what stands in the way of the rounds on many machines, and [this entry](performance/waiting-sites.md) of those on one. The other misses, as measured on 0.5.0, are:

| Figure | Target | Result |
| --- | --- | --- |
| Throughput at four times the capacity | 80% of the peak | 87% in one run, against a peak that an earlier commit reached |
| [Hospital unit](../docs/reference/risk-calibration.md), 48 sites | `vitals` AUC 0.72; slope 0.8 to 1.25 | 0.62; about half of the runs with a rare outcome miss the slope, labelled `unreliable`. Both hold from 100 sites. |
| Hospital unit, a rare outcome at 200 sites | Mean risk within 15% | 0.81 to 0.86 of the rate |
| An evaluation's AUC interval, 24,000 records | ±0.04 | ±0.033 for one model and ±0.036 for two, but ±0.041 with a subgroup column. Its constants were tuned on that data. Only the patient unit has it. |
| Wasted releases in a row | 2 | More, for a cause that one trial upload does not reproduce |
| Main sources of `aggregator` | Under 20,100 lines | 26,900. The old mechanisms are deleted, but standbys, changing groups, tasks, readers and combined summaries came after that target. |
| A region's enrolment | One fingerprint | Four, since a batch cannot hold replicas. A first deployment of 6,100 hospitals has 18,900 steps instead of 24,400, and no renewals. |
| `bin/test --quick` | 3 minutes | 147 s on 32 loaded cores, after compilation; longer on few cores |
| Structure | An injected clock, typed ids, narrow interfaces, one module for old formats | The layout holds, and `log.proto` is split. `nanoTime` is in 107 files, `NodeConfig` has 139 users, and 39 files outside `migration` mention old formats. |

## Checked

- Of the 104 cases of earlier releases, 103 hold and `known/18-power-loss` fails as expected, at `74c5792d`. `site/1` first had to deliver its export by a rename. Thirty case lines of the worst fixed bugs hold with the last product code; the other fixed cases held when their fixes landed.
- At `fb3200db`, the recorded histories `mixed`, `readers`, `standbys` and `grants` passed, with 3 to 6 minutes of faults each. `tasks`, `restores` and `key_holders` passed at `044acbfe`, before most of the work on speed.
- At `fb3200db`, `every-fault`, `failing-leaders`, `slow-links`, `region-loss`, `leader-recovery` and `slow-and-late-sites` passed.
- Three races showed in full CI runs. Two were the product's: a [moved site](enrolment/moved-site-stayed-at-its-former-region.md), and a [download during a key replacement](enrolment/download-during-a-key-replacement.md). One was a test's. About 6,400 repeated tests found none of them, so more may remain.
- A model tester upgraded 278 versions and a query of 0.5.0 on real processes, and the audit passed. CI opens stored federations of formats 1 to 5.
- `PayloadsTest.entryWhosePayloadIsLostDoesNotStopTheGroup` failed once at a load of 80. It assumed that the first replica has the longest log, and now uses the leader, with the same assertions.

## Not run

- With the changes to the busy region: 6,100 sites, `main.json` on one machine, `overload.json` on the final code, the regression cases, and a campaign. Most single changes were timed once, on a loaded machine, and the full-size runs alternated twice, not three times.
- With five years of history: 36 regions, 1,000 rosters, `backup`, `audit`, an emptied national replica and a whole national recovery. 5,000 real rounds, and a round with 2,000 or 5,000 sites. `limits/4` and `limits/5` themselves.
- The cases of the open bugs, on this code. Most controls. The history scenarios other than those above.
- The audit of an evaluation that 0.5.0 wrote, and Spark's interval types.
- The whole suite on 2 cores. The Helm chart under a kubelet, the image under an OCI runtime, an enforced memory limit, and 64-bit Arm.
- A real Flower client, a GPU, and a real hospital's OMOP or FHIR export.
- The workloads of 110,000,000 and 1,000,000,000 values, `default-timeouts`, `long-regional-outage` and `forwarded-shares`, and most fault cases of combined summaries.
- Some new tests were not seen to fail without their fixes; their journal entries or commits do not always say which.
