# Status

Release 0.5.0 writes format 5, and opens formats 1 to 4. All authors and testers were models. [Known issues](../docs/known-issues.md) lists the open bugs.

## Targets that are missed

[Performance](../docs/performance.md) has every speed figure with its method and commit, and marks each miss. [Where the time goes](performance/where-the-time-goes.md) says what stands in the way of the rounds on many machines, and [this entry](performance/waiting-sites.md) of those on one. The other misses are:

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

## Do next

1. A new federation gives `main` the whole cap unless `privacy.share` says otherwise, so a query needs that setting or a new roster. `init` says so. Another default would raise the noise of existing federations.
2. The path from the last seal to a reader takes 1.1 to 2.7 s in the main job, and is the largest part that the product controls.
3. Combined summaries [can lose time](performance/combined-summaries.md) where national links are much faster than regional ones. Shares still pass through the national leader.
4. Query and evaluation results have only a JSON link in the dashboard. An evaluated file becomes its task's version 0, so every reader can download it.
5. `bench` knows neither tasks nor changing groups, and still uses the shared `http.token` on several hosts.
6. [Flaky tests](testing/flaky-tests.md): four loaded runs of the `cli` module found two more. Run the suite several times before a release, also with `-Dnareva.test.maxDelayMillis=300`.

## Checked

Independent model testers [checked recorded histories](reviews/final-history-check.md) with tasks, combined summaries, readers and a large model, and [followed the guides from the package and upgraded formats 1 to 4](reviews/testing-guides-and-upgrades.md).
A model reviewer [read the new privacy and authentication code and the changed checkers](reviews/review-queries-and-identities.md). They fixed a privacy defect in the evaluation of own models, shares that concurrent commands could overcommit, and a launcher that wrote relative paths to the wrong directory.
Of the regression cases, 103 hold and `known/18-power-loss` fails as expected, at `fbb156a4` and `9c6543c1`.

On `eb539ad0`, after which only Markdown changed, `.ci/run` passed in under 15 minutes on a loaded machine. With the same product code, the history scenarios `tasks`, `mixed`, `restores` and `key_holders` passed, and caught every planted error.
So did the five `federation_cases.py`. The five outage cases of a lost region or majority ended with every site, no wasted release and no operator.

## Not run

- The Helm chart under a kubelet, the image under an OCI runtime, a memory limit that the kernel enforces, and 64-bit Arm.
- A real Flower client, a GPU, and a real hospital's OMOP or FHIR export.
- The whole suite on 2 cores. Six timing-sensitive modules and the newest federation tests passed there.
- The one-machine workloads of 110,000,000 and 1,000,000,000 values on the final code, and a checked history of the latter. Five runs of `overload.json`.
- Tasks during the loss of the whole national group, and 12 of the 27 fault cases of combined summaries. A disk lost during a change of a group's voters.
- Three workloads whose expectations changed from a refused region to a standby: `default-timeouts`, `long-regional-outage` and `forwarded-shares`.
- Many new tests were not seen to fail without their fixes, and few gains were measured change by change.
