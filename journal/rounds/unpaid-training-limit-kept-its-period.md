# The limit on unpaid trainings ignored a new period

Found by a model tester.

**How it showed.** It was found in the code. After a roster shortened `period`, an exhausted limit kept the site declining for the old period. After a longer one, a region could cause more unpaid trainings than documented.

**Cause.** `UnpaidTrainingLimit` copied the period at start-up.

**Fix.** It reads the period from the current roster at each refill.

**Test.** `ReleaseTimingTest.limitRefillsAtThePeriodOfTheCurrentRoster`.
