# Status

Format 5 (0.5.0) is in progress. Built and tested independently: the mechanisms for the bug groups 1 to 6, standbys, groups that grow and shrink, the data path by segments, tasks, batched clipping, and the OMOP and FHIR recipes.
`nareva query`, evaluation on request, the packages and the short manual have not begun. All testers and authors were models.

## Figures that miss their targets

[Performance](../docs/performance.md) has the methods of the speed figures, and [the runs on many machines](performance/cluster-runs.md) their causes.

| Figure | Target | Measured |
| --- | --- | --- |
| `main.json` on one machine | A third of 0.4.3's worst round, half of its CPU | 0.61 and 0.57 |
| `main.json` and `main-degraded.json` on 97 hosts | 9 and 12 s | Worst rounds of 11.3, 11.5 and 19.7 s; 19.8 s |
| `overload.json` | 30 s | 83, 62 and 51 s in round 1, then 26 to 75 s |
| Throughput at four times the capacity | 80% of the peak | 43 to 64% in round 1, and 72 to 92% in round 3 |
| CPU for a contribution: [region](performance/regional-cost.md); [site](performance/sites-in-one-process.md) | 90; 120 ms | 110 ms under load; 167 to 173 ms, before the keystream was halved |
| [110M values](performance/seal-to-reader.md), a new machine's first round; its seal to a reader | 8; 2.5 s | 10.3; 5.5 s. Every later round meets both. |
| `transformer.json` | 200 s | 248, 234, 238 s, with a period that put the downloads inside rounds 2 and 3 |
| `all-hospitals.json` | 15 s | 21.6, 30.1, 20.7 s |
| [A slow link](replication/slow-uplinks-and-leadership.md) moves the leadership | 10 s | 8 to 16 s. Under load, regions move to standbys instead. |
| [A third of all sites return](performance/returning-sites.md) | 20% longer | 4.2 s against 2.7 and 3.3, in one run under load |
| [Bytes a value](privacy/rotation-and-size-classes.md), patient unit, 1,400 sites | 2.75 | 3.125 for 20 rounds without `max_patients`; 2.25 to 2.75 with it. Computed, not run. |
| Heap | 1 GiB at any dimension | Met for a supplied model. The built-in models' trainers and steps still hold arrays. |
| An upload after its region's power loss | 2 MiB sent again | Not built: it would cost 16% of a round with fsyncs of 2 ms. `known/18-power-loss` is broken. |
| [Hospital unit](../docs/reference/risk-calibration.md), 48 sites | `vitals` AUC 0.72; slope 0.8 to 1.25 | 0.62; about half of the runs with a rare outcome miss the slope, labelled `unreliable`. Both hold from 100 sites. |
| Hospital unit, a rare outcome at 200 sites | Mean risk within 15% | 0.81 to 0.86 of the rate |
| Wasted releases in a row | 2 | More, for a cause that one trial upload does not reproduce |
| Main sources of `aggregator` | Under 20,100 lines | 25,500 |
| The manual | 45,000 words | About 72,000 |
| Import of 400,000 records | 5 s | 5.0 to 7.6 s; not timed on an idle machine |

## Do next

1. Watch P9 in `overload.json`. At `f6ee90f3`, two of three runs each reported one payment 2.02 to 2.10 s after its grant. [Two possible causes](rounds/grants-on-the-subscription.md) are fixed, and three runs of `880f5029` reported none.
2. `nareva query` and evaluation on request, as one-round tasks. Add a constant to `TaskKind`; the compiler then names the two switches, `SiteNode.createTrainer` and `ServerStep.apply`. `TaskAddition.addTask` submits one.
   `Training` needs an interface for `PatientTrainer`, `TaskRule.findUnlistedColumn` must list a query's columns, and `ServerStep.producesDelta` must depend on the kind. Then recalibration of own models from a file of scores.
3. The main job on one machine: round 2's last release comes at 32 to 37 s, and round 1's at 20 to 22. Nobody knows why. National peak memory is 720 MiB, against 530 in 0.4.3.
4. [National ingress by ranges](performance/national-ingress.md) is designed, but not built. Today's ingress took 65 s of the first round of `transformer.json`, and limits `all-hospitals.json` too. Shares still pass through the national leader.
5. Under overload, live regions can move to standbys, which discards their partial uploads.
6. Tasks: a warm start loses the optimizer's precision, so a small share can make a model worse. The default dimension is 4,000,000 even where `task add` refuses it, and `task plan` accepts such a file.
   Version 0 of a task with `--from` is described as `public`. Neither `bench` nor the history checker knows tasks or changing groups.
7. Shrink `aggregator`. Split `Settings`, `LocalReplica` and `GroupState`. The regression cases have several copies of one harness. The id `1.000` is read as `1`, without a test.
8. [Flaky tests](testing/flaky-tests.md): most loaded runs of the whole suite still show one new race. Run it several times before a release, also with `-Dnareva.test.maxDelayMillis=300`, and fix each by its cause.

## Checked

Independent testers covered [grants and changing groups](reviews/testing-grants-and-groups.md) and [tasks, networks and recipes](reviews/testing-tasks-and-networks.md), where they fixed three privacy defects.
Another [read the changed tests and the riskiest code](reviews/review-tasks-and-speed.md), and a fourth [the checkers' earlier changes](testing/flaky-tests.md). [Real power loss](performance/cluster-runs.md) broke no promise.

On `880f5029`, after which only Markdown changed, `.ci/run` passed in 15 minutes, and again under heavy load on `d17a145c`. So did the 1,000 rounds of `bin/stress`, the demo, the history scenario `mixed`, and an upgrade of the example from 0.4.3 with its audit.
The scenarios `restores`, `key_holders` and `standbys` passed on `dcd02f17`, which has the same Java sources but for one test.

## Not run

- The cases of `testing/regression/cases.txt` since `7aba203d`. The outage cases last ran at `3dfdb2ab`.
- The suite on 2 cores. `tenth.json` with periods of 0 and 60 s, and `region.json`, on an idle machine with the final code.
- A checked history at 1,000,000,000 values. A real Flower client, a GPU, and a real hospital's OMOP or FHIR export.
- A disk lost during a change of a group's voters. Nobody but its author has read `membership.cpp` or `bench`'s `AggregateFingerprint`.
- Many new tests were not seen to fail without their fixes, and few gains were measured change by change.

## Process

CPU time limits parallel work on one machine of 32 cores: a run of the whole suite delays every other build by up to 15 minutes. One commit's worst round varies from 11 to 20 s between sets of borrowed machines.
