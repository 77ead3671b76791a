# A restarted site did not resend its paid release in time

**Found by** a model tester, who restarted sites with a training duration of 64 s between their payment and their receipt.

**Symptom.** Their regions sealed without them after 30 s, although the payloads were intact and 13 minutes remained.

**Cause.** A site connected only after its trial, which is rounded up to the training duration. `up` and `bench` skip that rounding, so no test saw it.

**Fix.** `StartUpDelivery` sends the recorded release first. That needs no record and no trainer. The trial waits up to 15 s, since its failure ends the process, and then runs beside the delivery, since the region may be down.
Starting the whole node before the trial was rejected: every part of it assumes a training plan.

**Cost.** With an undelivered release and an unreachable region, a start takes 15 s longer.

**Test.** `SiteRestartTest`.
