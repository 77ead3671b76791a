# Are the replaced fault tests as strict as their predecessors?

A model tester that wrote none of the mechanisms compared the tests of 0.4.3 with those after the redesigns of the checkpoint, the rosters and the grants, and ran the history scenarios on real processes.

## What a loose limit hid

Both history checkers allowed a payment 30 s after its cause, because they knew only when a ledger commit ended, and a loaded disk can delay that. The promise is 2 s.

| Option | Result |
| --- | --- |
| A tighter limit on the commit's end | Fails on a slow disk, although the site decided in time. |
| A new event in the site, before the commit | The Python checker could not see it. |
| The ledger's `recorded_at`, which is taken before the commit | Chosen. Both checkers read it from outside. `bench` converts a site's clock by its fastest report of a receipt. |

The `grants` scenario also started each outage 7 s before the payment. With 2 to 3 s, it failed at once: two of three national replicas were paused, and all 30 sites paid 2.2 to 3.2 s later.
The leader kept its role for 2.1 s without a majority, and its last lease lasted 1.8 s more. A lease now also expires 1.8 s after the last Raft heartbeat that a majority accepted.

With 1,100 sites at a load of 110, the benchmark's checker then reported payments up to 3.6 s after their grant's request. The first guess was that a site checks its grant, and then waits for a thread and for its ledger.
It does, so it now checks again directly before the commit. But the reports stayed: the checker was wrong. A region that is slow to commit a grant decides it again afterwards, and adds that time to its validity.
The checker now counts from the grant's arrival. How long the site's own wait was is not measured; with the second check, no load can push a payment past the limit.

`Availability` had stopped banning payment when most regions are down, since one region suffices to store a version. The count of regions is the wrong test with standbys too.
A payment is futile if no group that may serve the site reaches a national majority, if the regions that some group can serve miss the round's floor, or if 3 key holders are unreachable.

The checker also still excused a restarted majority from P8, as under the old fence. Now only a lost disk does.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `RestoreSimulationTest` ran 20 schedules instead of 200 | 200 again, in parallel. All pass. |
| The health step `RECOVERY` had no test | Restored. A recovery no longer needs regions for its quorum, so the test holds it open at the key holders. |
| `known/21` accepted any failure of `waive` | It requires the message that no recovery is waiting. |
| No planted bug for the rosters' rules | `bench` never changes a roster, so a rule there would check nothing. The Python checker has five rules with planted errors, and the scenario `rosters`. |
| `ForeignDiskTest` requires a reported loss instead of a refusal | Accepted. Its predecessor was an expected failure, and the new one also requires equal states. |
| `EarlySpecTest` awaits a dead region for a receipt, not a header | Accepted. Its waits are unchanged, and a release without a receipt is a dropout by design. |
| `MajorityRestartTest` reconnects the lagging replica only to its peer | Accepted. The edit only ensures the state that the test needs. Its assertions and its planted bug are unchanged. |
| `MonitoringTest` sends a certified roster | Accepted. Every assertion is unchanged. |
| `NamedFailureTest` ignores `PaymentObserved`, and reads logs as Latin-1 | Accepted. That event is no call, and it always follows `HeaderRecorded`. |
| `RosterActivationTest` has fewer scenarios than three deleted classes | Most of those test states that no longer exist, such as a pending roster's announcement. The scenario `rosters` adds drafts at every role, on an empty disk too, and a revocation under a rollback of both tiers. |
| `SnapshotWatcherTest`, `PatientRowsTest` | Compared by name only. The missing cases are those of the deleted detection of writers. |

## `verification/watermark.cpp`

One guard used knowledge that no replica has: a replica entered a claimed epoch only if some disk, an absent one included, still had the watermark's entry. Without it, the 3 default checks still find no violation,
and each of the 8 removed rules still gives its counterexample, so the guard is gone. The register at the key holders is still one variable, and groups of 5 are not modelled.

## Limits without a test

A request for a far later round and 5 stolen holders' keys are outside the fault model, and the threat model states the first. A read-only `first-start` is an operator's step in the manual. None got an expected failure.

## A cut link delays bytes

`OldDiskTest.rolledBackReplicaElectsNobodyWhileOnlyOtherCopyIsDown` failed in 2 of 24 runs under load. Both times the new leader had the saved entry: the test's link held the append while it was cut,
and delivered it on healing, so a majority with the watermark's entry rightly restarted. The test now discards the held bytes, with the same assertions, and passed 24 of 24.
