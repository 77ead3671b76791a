# Status

Format 5 (0.5.0) is in progress. The mechanisms for the bug groups 1 to 6 are built and tested independently. So are standbys, the data path by segments, deltas, and the patient unit's rotation.
The main job's speed is the largest gap. Tasks, neural models and installation have not begun. All testers and authors were models.

## Figures that miss their targets

Most are single runs, and those without "idle" are from a machine under heavy load. Each linked entry has the method.

| Figure | Target | Measured |
| --- | --- | --- |
| `main.json` on one machine | A third of 0.4.3's round, half of its CPU | No gain is established: [worst rounds](../docs/performance.md) of 54.8, 65.0 and 65.5 s, against 73.9, 58.4 and 74.1; 2,382 to 2,691 CPU seconds, against 2,388 to 3,293 |
| [`overload.json`](overload.md), idle | 30 s | About 120, 65 and 60 s, with every site and no collapse |
| `tenth.json`, idle | 8 s | 7.7 s with `period_s` 0, and 8.10 s with 60 |
| [Regional CPU](regional-cost.md) for a contribution | 90 ms | 101, 89 and 108 ms; before, 150, 136 and 165 |
| [Site CPU](site-segments.md) for a contribution, idle | 120 ms | 185 to 200 ms; before, 220 to 250 |
| [110M values](site-segments.md), the round, idle | 8 s | 6.6 to 7.2 s in one run, and 7.5 to 13.0 s in a machine's first |
| The same, from the seal to a reader | 2.5 s | 3.5 to 7.3 s |
| `transformer-local.json`, idle | 25 s | Met only narrowly, in one run: 24.9, 19.0 and 17.2 s |
| [Bytes a value](rotation-and-size-classes.md), patient unit, 1,400 sites | 2.75 | 3.125 for 20 rounds without `max_patients`; 2.25 to 2.75 with it. Computed, not run. |
| Heap | 1 GiB at any dimension | Met for a supplied model. The built-in models' trainers and steps still hold arrays. |
| [A third of all sites return after a crash](testing-standbys.md) | 20% longer | 5.1 s against 2.0 to 4.3, with 130 of 140 sites |
| An upload after its region's power loss | 2 MiB sent again | Not built: it would cost 16% of a round with fsyncs of 2 ms. `known/18-power-loss` is broken. |
| [Hospital unit](../docs/reference/risk-calibration.md), 48 sites | `vitals` AUC 0.72; slope 0.8 to 1.25 | 0.62; about half of the runs with a rare outcome miss the slope, labelled `unreliable`. Both hold from 100 sites. |
| Hospital unit, a rare outcome at 200 sites | Mean risk within 15% | 0.81 to 0.86 of the rate |
| Wasted releases in a row | 2 | More, for a cause that one trial upload does not reproduce |
| Main sources of `aggregator` | Under 20,100 lines | 23,626, with the standbys |
| Import of 400,000 records | 5 s | 5.0 to 7.6 s; not timed on an idle machine |
| A patient in a PyTorch trainer | 0.3 ms before | About 40 ms, for its fork |

## Do next

1. The main job. Its three compared runs, at `9fdd8c85`, reported `ungranted_release`. The site's check and the checker were both corrected afterwards, and the comparison was not repeated. It is bound by CPU, mostly the regions'. Profile `main.json` and `overload.json` again. Untried: a grant that the region pushes, a renewal without a commit, TLS framing (22 ms a contribution),
   the compilers (18 ms at each end), and a branch-free `QuantizedCopy.decodeChunk` (8 ms).
2. The first cluster run, for `main.json`, `main-degraded.json`, `transformer.json` and a real power loss. [National ingress by ranges](national-ingress.md) is designed, but not built.
3. Not built: a group that grows or shrinks through a roster; a transfer of leadership for a slow uplink; shares that bypass the national leader.
4. From the seal to a reader at 110M values, the summary, the save and the read take 1 to 1.5 s each. Three serial SHA-256 passes remain.
5. Standbys: the disk check omits adopted regions; a standby waits 7.3 s for dropouts that it has never heard; `RoundManifest` has no global check for duplicates; `--standbys` and `doctor`'s warning have no test.
6. Hand over Python's patient sums as float64, which removes the last known wrong answer outside the limits of the design. The id `1.000` is read as `1`, without a test.
7. Shrink `aggregator`. Split `Settings`, `LocalReplica` and `GroupState`. The regression cases have several copies of one harness.
8. Netty reported one leaked frame buffer from `FrameSizeHandler.appendRecord` in the federation tests. Nobody has looked for the cause.
9. Nearly every run of the whole suite under load has shown one different race, in a test or in the product. Run it several times before a release, and fix each by its cause.
   One is still open: `SpendRecoveryTest.intactLedgerAssumesNothingWhenSiteMovesAfterNationalRestore` failed once, probably because its pause followed the next round's key request, which a recovery counts as a round.

## Checked

Every case of `testing/regression/cases.txt` held but `known/18-power-loss`. Most ran on `af6766a8`, and 14 on `930ed58b`, so they predate the rotation and the hospital unit's new step. `site/1`, `site/4`, `records/1`, `records/2` and `records/8`
were adapted and held again on the final code, and `restore/2` now expects a new epoch; nobody else has checked those edits.

[The fault tests](review-fault-tests.md), [the standbys](testing-standbys.md), [the data path](review-data-path.md) and [the rotation's proof](review-rotation-and-tests.md) each had an independent tester.
Unchecked by others: the link's discard in `OldDiskTest`, the bound on an assumed spend in `SpendRecoveryTest`, `CommandBatcherTest`, the new futility rules and the arrival time of a grant in the checkers, the simulation's oracle for standbys, and `verification/standby.cpp`.

## Not run

- No cluster of machines, `all-hospitals.json`, 6,100 sites in `bench`, or a whole round of 1,000,000,000 values, which needs about 70 GB of disk.
- Throughput at four times the capacity. The outage cases with a rolled-back disk on the final code.
- The suite on 2 cores, and `bin/stress`, whose options changed.
- An own trainer under the patient unit at 110M values, and an upgrade fixture with a supplied model in CI.
- Many new tests were not seen to fail without their fixes, and few gains were measured change by change.

## Process

One machine of 32 cores limited eight helpers: a run of the whole suite stalled them all for 15 minutes. Pinning each to 8 cores raised the load average while most cores were idle.
