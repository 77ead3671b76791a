# Disks too full for the cache were "Healthy"

**Found by** a model tester, who left space for 2.5 models on every national disk.

**Symptom.** No region could download the model, and every read of weights got 503. `status` said "Healthy".

**Cause.** The cache takes a quarter of the free space, and the probe required space for only one model.

**Fix.** The probe requires what the cache needs. In a region that also covers 8 payloads of 2 bytes a value.
Letting the cache take the last space was rejected: sites would then pay for a round whose summaries do not fit.

**Cost.** A replica is `disk failed` below 65 MB at 4 million values, instead of 17 MB.

**Test.** `LeaderStepsTest`.
