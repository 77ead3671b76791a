# Journal

The journal records why Nareva is as it is. An entry gives a problem, the options with their numbers, and what failed. It describes the code of its day, so trust [the manual](../README.md#documentation) for today's behaviour. [status.md](status.md) has the targets that were missed and the checks that were not run.

The tables list the key decisions. The other entries in each directory are mostly single bugs, with their symptom, cause and fix. A name such as `k17-…` comes from an earlier numbered list of known bugs. All authors, testers and reviewers were models.

## [privacy/](privacy)

| Decision | Superseded by |
| --- | --- |
| [Ring-LWE masks with a threshold-shared key](privacy/masking-scheme.md), [measured against pairwise masks](privacy/pairwise-comparison.md) | |
| [Calibrating and sampling the noise](privacy/privacy-calibration.md) | |
| [Quantizing releases](privacy/two-bytes-a-value.md), and [modulus switching](privacy/modulus-switching.md) | |
| [The patient as the privacy unit](privacy/patient-unit.md) | Its optimizer: [private Newton steps](models/private-newton.md) |
| [Wider sums for large hospitals](privacy/large-sites-were-scaled-down.md) | [A rotation and size classes](privacy/rotation-and-size-classes.md) |
| [Hiding the training time](privacy/release-timing.md) | |
| [Recovering a site's spend from both tiers](privacy/spend-recovery.md), and [from the key holders](privacy/spend-at-the-key-holders.md) | Its assumed spend: [a doubt](privacy/spend-in-doubt.md) |
| [Judging reports of unopenable shares](privacy/share-verdicts.md) | |

## [rounds/](rounds)

| Decision | Superseded by |
| --- | --- |
| [A spec only while the round can be served](rounds/paid-rounds.md) | |
| [Probation and backoffs for sites that fail](rounds/k03-probation.md) | [Grants](rounds/grants.md) |
| [Grant, then pay](rounds/grants.md) | Its separate call: [grants on the subscription](rounds/grants-on-the-subscription.md) |
| [Default timeouts](rounds/failure-detection.md) | Who omits a silent site: [the national tier closes the round](rounds/national-close.md) |
| [Pay only for an upload that fits](rounds/upload-admission.md) | |
| [A standby adopts a region](rounds/standby-regions.md) | |
| [Forwarding around partial partitions](rounds/reachability.md) | Its rules for stepping down: [leader health](replication/leader-health.md) |
| [Finding a faulty site by exclusion](rounds/faulty-site-search.md) | |
| [A noised count of failed trainers](rounds/failure-count.md) | |

## [replication/](replication)

| Decision | Superseded by |
| --- | --- |
| [Ratis's log, with our own transport and a start-up fence](replication/replication.md) | |
| [Failover under load](replication/failover.md) | |
| [Refusing a disk from another history](replication/k01-foreign-disk.md) | |
| [Tokens for clean restarts](replication/k38-clean-restart.md), and [overriding the fence](recovery/k14-override-on-restored-disk.md) | [The recovery watermark](replication/majority-restart.md) |
| [One rule for leader health](replication/leader-health.md), and [slow links](replication/slow-uplinks-and-leadership.md) | |
| [The history is in mapped pages](replication/history-in-pages.md), and [a failed read proves nothing](replication/failed-read-taken-for-loss.md) | |

## [recovery/](recovery)

| Decision | Superseded by |
| --- | --- |
| [Restoring the national group from the regions](recovery/national-restore.md), and [a quorum of witnesses](recovery/witness-quorum.md) | [A checkpoint at the key holders](recovery/checkpoint-at-the-key-holders.md) |
| [Online backups](recovery/backups-and-root-rotation.md) | |
| [One repair path for missing files](recovery/file-repair.md) | |
| [Key holders drain](recovery/key-holders-drain.md) | |
| [Replaying the logs of earlier formats](recovery/old-log-replay.md) | |
| [The national leader keeps two regional copies](recovery/second-regional-copy.md), and [key holders record a seeding](recovery/reseed-survey-in-leader-memory.md) | |

## [enrolment/](enrolment)

| Decision | Superseded by |
| --- | --- |
| [Changing the roster of a running federation](enrolment/roster-updates.md), and the entries on installed, pending and urgent rosters | [Roster certificates](enrolment/roster-certificates.md) |
| [Renewing certificates without a restart](enrolment/certificate-renewal.md) | [Nodes issue their own certificates](enrolment/self-issued-certificates.md) |
| [A region vouches for its hospitals](enrolment/batches.md), with the count of manual steps | |
| [Named readers with scopes](enrolment/named-readers.md) | |
| [A group grows and shrinks through a roster](enrolment/changing-the-voters.md) | |
| [Readers at the key holders](enrolment/readers-at-the-key-holders.md) | |

## [versions/](versions)

| Decision | Superseded by |
| --- | --- |
| [Signed versions](versions/signed-versions.md), which [each national replica derives](versions/derived-versions.md) | |
| [Storing only a version's inputs](versions/stored-versions.md) | |
| [A quantized training copy](versions/training-copy.md), and [deltas](versions/weight-deltas.md) | |
| [Isolating readers from rounds](versions/reader-isolation.md) | |
| [The audit](versions/audit.md) | |

## [models/](models)

| Decision | Superseded by |
| --- | --- |
| [The built-in trainer and its settings](models/model-tuning.md), and [calibrated risks](models/risk-calibration.md) | |
| [A search for the calibration slope](models/hospital-slope.md) | [Learned ranges and a gain in every round](models/hospital-ranges-and-gain.md) |
| [Momentum for the patient unit](models/correlated-features-diverged.md) | [Private Newton steps](models/private-newton.md) |
| [Frequent patients in the private evaluation](models/evaluation-of-frequent-patients.md) | |
| [Several tasks within one cap](models/tasks.md) | |
| [One-round tasks and queries](models/queries.md) | |
| [Centering a warm start on its model](models/warm-start.md) | |
| [Evaluation on request](models/evaluation-on-request.md) | |

## [trainers/](trainers)

| Decision | Superseded by |
| --- | --- |
| [A sandbox for a site's own trainer](trainers/own-trainer.md) | |
| [Restoring a module's state between patients](trainers/k43-state-between-patients.md) | [A process for each patient](trainers/patient-isolation.md) |
| [Clipping patients in batches](trainers/batched-clipping.md), and [training a network without tuning](trainers/neural-defaults.md) | |
| [An allow list of operations](trainers/allowed-operations.md) | |

## [records/](records)

| Decision | Superseded by |
| --- | --- |
| [Validating a live CSV file](records/records.md), [watching its writers](records/k10-changing-records.md), and the entries on captions, footers and totals | [Importing records](records/records-import.md) |
| [One label from OMOP and FHIR](records/recipes.md) | |
| [One stored import](records/one-stored-import.md), [one value for each cell](records/one-value-for-each-cell.md), and [no guessed code](records/recipe-codes.md) | |

## [operations/](operations)

| Decision | Superseded by |
| --- | --- |
| [Metrics and the dashboard's history](operations/operations.md), and [a dashboard that says what is wrong](operations/dashboard.md) | |
| [A Debian package, an image and a chart](operations/packages.md) | |

## [performance/](performance)

| Decision | Superseded by |
| --- | --- |
| [Where the time goes](performance/where-the-time-goes.md) in the main job, and what changed it | |
| [The baseline](performance/baseline.md), [runs on many machines](performance/cluster-runs.md), and [figures of earlier commits](performance/earlier-figures.md) | |
| [The time of a round](performance/round-time.md), and [one slow machine](performance/slow-machines.md) | Its rule for steal time: [comparing the replicas' CPU](performance/cpu-comparison.md) |
| [A site's CPU time](performance/site-cost.md), [its release by segments](performance/site-segments.md), and [many sites in a process](performance/sites-in-one-process.md) | |
| [Drawing noise and masks ahead](performance/drawing-ahead.md) | [Deriving them after training](privacy/k42-memory-snapshot.md) |
| [A region's CPU time](performance/regional-cost.md), and [its sum for any model size](performance/regional-sum.md) | |
| [Relaying payloads among replicas](performance/payload-relay.md) | [The data path](performance/data-path.md) |
| [Silence under overload](performance/overload.md) | Its polls and margins: [the control path on events](performance/control-path.md) |
| [The disk, and the messages of waiting sites](performance/waiting-sites.md) | |
| [The national total by segments](performance/national-total.md), and [from the seal to a reader](performance/seal-to-reader.md) | |
| [300 regions](performance/three-hundred-regions.md), and [national ingress by ranges](performance/national-ingress.md), which was not built | [Combined summaries](performance/combined-summaries.md) |
| [Congested links](performance/congested-links.md), [comparing the replicas' CPU](performance/cpu-comparison.md), [direct copies](performance/direct-copies.md), [a region's takeover](performance/regional-takeover.md), and [overload](performance/slow-is-not-dead.md) | |
| [The JIT compiler corrupted the heap](performance/jit-heap-corruption.md) | |

## [testing/](testing) and [reviews/](reviews)

[The aggregator's structure](testing/aggregator-structure.md) makes its decisions testable. The methods are [the history checker](testing/history-checker.md), [fault campaigns](testing/fault-campaign.md), [simulation](testing/simulation.md), [model checks](testing/fence-model-check.md) and [tests of open bugs](testing/expected-failures.md). [Flaky tests](testing/flaky-tests.md) lists the races that were found. [The critical path of CI](testing/ci-critical-path.md) also covers the quick tier.

`reviews/` holds checks by models that had not written the code, such as those of [the cryptography](reviews/review-cryptography.md) and [the promises](reviews/review-promises.md), and [the final check under faults](reviews/final-history-check.md).
