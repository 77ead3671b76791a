# Flaky tests

**Problem.** Two submissions in a row each failed on one of about 466 federation tests. A model that wrote none of them read them all, and ran the suite repeatedly under load.

## Races

| Symptom | Cause | Fix |
| --- | --- | --- |
| `regionDownloadsTheInputFilesBeforeItIsGivenTheRecord` timed out | Two, both read from the code. The test watched replica 0, but a prefetched file is certain to be only on the regional leader. And the national leader's `DerivationScheduler` could apply the key sum and start the derivation before the publisher's thread did. That derivation unmasks again and offers no file. | The test accepts any replica. A leader's scheduler leaves the derivation to the publisher. |
| `intactLedgerAssumesNothingWhenSiteMovesAfterNationalRestore` failed once | Read from the code: the pause could follow the next round's key request, and a recovery rightly counts that round. | `runOneRound` holds the round at its approvals until the pause is committed. |
| `replacesKeyHoldersAndUpdatesAWipedOne` timed out, and so did the rest of its class | In the product: a key holder with new keys was ready while it was empty, as at a federation's first start. The test replaced two, saw them ready and wiped a third, which needs a reseed. An operator who follows `/readyz` could do the same. | Only a holder that starts under roster 1 is ready while it is empty. |
| `historySurvivesTheLossOfEveryHolderInTurn…` timed out, with random delays | A holder had missed the first seeding, so the first wipe of two left three empty. | The class waits until all 7 have joined. |
| `SiteRoundTest.resendsTheSameBytesToANewAssignee…` timed out | In the product, read from the code: a site's worker saw the sealed round and ended, while its supervisor saw only the reopening, and waited for that worker. | Both use the first closed view that either has seen. |
| `refusesVersionWithoutNationalMajority` got another message | In the product: an attempt that the client had aborted for a change of leader replaced the real cause. | It is treated like the client's own timeout. |
| Two tests of `StalledConnectionTest` counted 2 connections | The new link probe dials the leader at a random time of a long transfer. | They count the connections that carry the transfer's service. |
| `regionThatCannotStoreTheModel…` counted 27 sites, with random delays | A standby adopted the failing region, so the test needed two rounds within 6 s. | It has no standbys. |
| `revocationIsInForceAtOnceAndCostsNoRound` timed out in a run of `.ci/run` | Its region awaits the revoked site for `site_timeout`, which equalled the test's timeout. Every run took about 122 s, with a margin of about a second. | That case has a `site_timeout` of 20 s. A list of the tests by duration shows such cases. |
| `RiskCalibrationTest` measured a slope of 1.10 | The slope alternates between about 0.93 and 1.08 by round. Unseeded noise chose the phase and moved it: 0.90 to 1.15 in 16 simulations, against bounds of 0.9 and 1.1. | Its epsilon is 100 times larger, so the deviation is 0.001. The bounds are unchanged. |
| `SlowLeaderTest` saw only transfers for `UPSTREAM`, with random delays | Probably: at 20 kB/s, a handshake and a call took most of that step's 2 s. It was seen once, and not reproduced. | The national link and the model are 5 times larger. |
| `allOldDisksThatCannotFetchTheRosterLoseNoEntry` lost its entry once | The three old replicas are a majority of five, so the entry could commit without a new one, and the test then rolled back every copy. Cutting off both new replicas gave that failure in 8 of 8 runs. With the entry on one of them, 8 of 8 passed. | The test waits until a new replica has applied the entry. |
| None yet: `allOldDisksFromBeforeTheGrowthLoseNoEntry` | The same assumption. Neither test showed it in 20 ordinary repetitions. | The same wait. |
| None yet | Five classes took a masked release for a paid one, although the grant lies between. | They wait for the ledgers' commits. |
| None yet | `FaultySiteTest` counted rounds itself, but a round without the suspended site can pass between two views. | It takes the round from the view. |
| None yet | `RestoreTest` raced with the repair of the files that it had deleted. | Downloads are blocked. |

Two assertions that a release is not drawn again compared an array with itself, because the harness overwrites it in place. They now count payments.

## A leaked buffer

Netty named `FrameSizeHandler.appendRecord`, which only allocates the buffer. The first guess was the cumulator, and the second the pooled marshaller of uploads, but the stack was a client's.
gRPC keeps a finished call's unread messages until they are requested, and a cancellation does not reach the call once its connection is closed. An abandoned download thus leaked up to one flow-control window.
`ReplicaCall.close` now requests the rest. Its test failed without that. The stalled downloads of `SlowReaderTest` leaked in the same way: 3,551 reports with paranoid leak detection, and none after the fixes.

## Independent check of changed tests and checkers

| Change | Verdict |
| --- | --- |
| A grant's age counted from its arrival | Looser than P9: a site that ignored a grant's transit time passed. The age now counts from 1.8 s before the expiry if that is earlier, which still allows a region's slow commit. A planted bug covers it. |
| `FutilityCheck` skipped processes without a receipt | Looser: that is a site that starts or restarts in an outage. Such a process now has the runner's clock. |
| The other futility rules, `ChargeCheck`, `ProgressAndChargeTest` | Stricter than before, at 2 s instead of 30. A cut is recorded after it and a heal before it, so neither widens an outage. Partitions of Raft ports alone are not judged. |
| The fence in `Availability` | Stricter: only a lost disk excuses a restarted majority. |
| `CalibrationForecastTest`, from 36 to 48 sites | Follows the product, which now warns below about 43 sites. Nothing pinned the new side of the limit, so the test also requires the warning at 40. |
| The bound on an assumed spend in `SpendRecoveryTest` | One release looser than necessary, for every site once any doubt had an empty round. With `runOneRound` the bound is exact again. |
| The discard in `OldDiskTest` | Sound. It restores the premise that the third replica lacks the entry, and no assertion changed. |

## Runs

All shared 32 cores with other work, at load averages of 15 to over 700. "Delays" is `nareva.test.maxDelayMillis`.

| Commit | Tests | Delays | Failures |
| --- | --- | --- | --- |
| `3dfdb2ab`, `76f4b07f` | `cli`, once each | | None |
| `76f4b07f` | `cli` | | `EnrolmentTest`: the replaced key holders. The class was stopped. |
| `bc16441b` | `cli` | 300 | `KeyHolderCheckpointTest` |
| `ca2ebead`, `95bf2678` | The other modules but `bench` and `experiments` | | None |
| `c95a6092` | `cli`, stopped before `StoredFormatsTest` ended | 300 | None |
| `014925b6` | `cli` | | 2 in `NationalRenewalTest`, a regression of `model approve` and no race |
| `95bf2678` | `cli` | 150 | 2 in `StalledConnectionTest`, 1 in `FailingWorkTest` |
| `81bd623a` | `cli` | | None of 481 |
| `c4378933` | All but `bench` and `experiments`, which ran at `d78919ed` | | None |
| `ad948058` | The federation tests | 300 | None of 314 |
| `7c9c6c45` | `cli` | | `MonitoringTest`, a regression and no race |
| `7c9c6c45` | `transport`, `client`, `replication`, `keyholder`, `aggregator` and `site`, on 2 CPUs | | None of 1,087 |
| `9c6543c1` | The federation tests | 300 | `RiskCalibrationTest` and `SlowLeaderTest` |

Four of these twelve runs of `cli` showed a new race, so others probably remain. Four other classes that compare unseeded noise with a bound were repeated at least 5 times, and each bound is over 5 sample deviations away. The delays also slow a replica's replay of its log: at 300 ms, a test of `EnrolmentTest` took 132 s, so higher values cause timeouts.

**Open.** `pauseIsConfirmedOnlyOnceItSurvivesARestore` and one case of `onlyTheRootReseeds…` each wait 2 minutes for the deadline of a round without sites, well within their command's timeout.
 In the failure of `FailingWorkTest`, round 1 waited 60 s for its spec. From the code, a region that withdraws after the opening of round 1 is awaited for the whole check-in window.

## Repetition does not find the narrow races

A later submission failed on [a moved site](../enrolment/moved-site-stayed-at-its-former-region.md). Its test then passed 60 times in a row on the same code. The counts of connected sites in the failure's message gave the cause, and a test that holds one call reproduced it at once.

About 6,400 further test executions showed no new race. Some 400 of them had the random delays, and 600 had an agent that slept up to 100 ms at a changing subset of method entries. In the same period, one ordinary run of CI showed another race with a roster's activation. So read a failure's state before repeating its test, and force the suspected order with `InProcessFederation.callListener` or `responseFilter`.
