# The region can see that a trainer failed

**Found by** a model. It is open.

**How it shows.** Under the patient unit, a trainer fails or overruns. The region then sees a decline or a late release, which no noise covers.

**Cause.** A failure is part of the site's [eligibility check](k03-check-ins.md), which keeps it from paying for releases of pure noise. An overrun can delay the release past its [fixed time](release-timing.md).

**Test.** `ReleaseTimingTest.patientUnitHidesAFailedTrainer` is expected to fail.
