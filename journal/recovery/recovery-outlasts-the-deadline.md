# A paid round was refused directly after a long recovery

**Found by** a model, as an unverified lead, and then reproduced. The national group restarted after the sites had paid, and its recovery outlasted the round's deadline.
The round was refused with `BELOW_FLOOR` within a second of the recovery's end, although every site was waiting to upload.

**Cause.** No payload leaves a site until the national tier has its header, and a recovering leader takes neither headers nor summaries. Its timeouts ran nevertheless.
It announced the deadline at once, and the regions sealed without their sites. `grace` and the timeout of a sealed round ran out in the same way.

**Fix.** `RecoveryGrace` leaves a collecting round at least `grace` until its deadline, and starts a later phase's timeout again.
A whole new deadline was rejected, since a region that is down would then delay the version by that long.

**Cost.** A region that is down is awaited for up to `grace` longer. The time is in the leader's memory, so a failover directly after the recovery still ends the round.

**Tests.** `RecoveryOutcomeTest.paidRoundIsSavedAfterARecoveryThatOutlastsItsDeadline`, and `RecoveryGraceTest` for the later phases.
