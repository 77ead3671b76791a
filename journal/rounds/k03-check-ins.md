# K3: sites that cannot deliver still checked in

Found by model testers, in three forms:

| Trigger | Effect |
| --- | --- |
| 10 of 28 sites lower `epsilon` or raise `min_sites` | They raised the floor and declined. The other 18 spent their whole budget on 0 versions. |
| One trainer of a region of 8 fails under the patient unit | The other 7 paid in every round. Another region saved versions, so there was no backoff. |
| Certificates expire on open streams | The sites raised the floor, and could not download. |

## Cause

A check-in was a weaker condition than a delivery, and nothing compared the two afterwards.

## Fix

1. **What the site knows.** Its allowance, a training duration that no longer fits, and a failed trainer now belong to the one eligibility check. After a failure under the patient
   unit, which the region has seen anyway, `TrainerRetrial` repeats the trial on the local model, with rounded times. It starts with the decline and not with the failure: a region
   could otherwise close rounds early to time the failure. The hospital unit hides failures, so there nothing changes.
2. **What depends on the others.** A check-in states the lowest floor that the site accepts. The national tier takes the highest floor that follows from counting only the sites that accept it.
3. **What nobody knows beforehand,** such as a full disk, a crash in every round, or a region's slow uplink. `DeliveryFailures` stops counting on a site after 4 failed deliveries. The site still gets every spec,
   so this excludes nobody while the round can do without it. Otherwise the region tries again after 1, 2, 4 and up to 64 rounds. The record is replicated, so a failover keeps it.
4. Every stream ends at its first message after the caller's certificate has expired.

## Rejected

- Comparing `min_sites` with the highest possible floor, at the site: the same waste returns when a few sites are offline.
- A backoff at the site: a site that crashes forgets it.
- A limit of 3 and a first wait of 2 rounds. Both backoffs then began in the same round, and 2 of the simulation's schedules missed its progress limit. Their traces also showed a
  spec that counted a region which had already refused the round; that is fixed.

## Cost

A lasting cause of the third kind still costs a region of exactly 8 about 41 of 2,160 releases, where it cost all of them. After the repair, that region can wait about as long as the fault lasted, at most 64 rounds,
unless an operator runs `nareva resume`. [Probation](k03-probation.md) later replaced that backoff for a site's own failures.

## Tests

`CheckInTest`, `DeliveryFailuresTest`, `SiteStateMachineTest.doesNotCheckInWithAnAllowanceBelowThatOfTheRoster`, `NationalPolicyTest.specCountsOnlySitesThatAcceptItsFloor`
and `RpcServerTest.streamEndsAtItsFirstMessageAfterTheCertificateExpires`.
