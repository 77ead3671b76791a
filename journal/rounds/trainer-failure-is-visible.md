# The region can see that a trainer failed

**Found by** a model. It is open.

**How it shows.** Under the patient unit, a trainer fails or overruns. The region then sees a decline or a late release, which no noise covers.

**Cause.** No substitute for the sum is within one patient of it, so a failure [is a decline](../privacy/patient-unit.md). An overrun can delay the release past its [fixed time](../privacy/release-timing.md).

**Test.** `ReleaseTimingTest.patientUnitHidesAFailedTrainer` is expected to fail.
