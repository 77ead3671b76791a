# Sites paid for a late spec if their region opened late

**Found by** a model tester, who slowed a region's download of the model.

**Symptom.** With a deadline of 15 s, the region opened after about 12 s. No site declined: 9 paid in the last eighth of the deadline, and the round was refused.

**Cause.** A region sent the age of its own opening, but the deadline runs from the national one. A site also took the age only from a round's first view,
which a restarted region sends before it has heard the national tier.

**Fix.** Each tier sends the elapsed part of the national deadline, including the extension after a recovery. Each view corrects a child's figure, and a site reads it just before it trains.

That alone did not pass the tester's case, in which the view itself shares the slow connection with a download. So each acknowledgement of a heartbeat states the age too,
and the child keeps the highest.

**Open.** In 2 of a second model tester's 10 runs, one or two sites still paid, probably because the correction arrived after they had started to train. A second check would let a region that varies
the age learn when a site that shares its cores finished training. `ReleaseTimingTest.paysNothingIfItLearnsDuringTrainingThatTheSpecWasLate` is expected to fail.

**Tests.** `RoundAgeTest`, and `furtherViewCorrectsTheRoundsAge` and `acknowledgementCorrectsTheAgeOfADelayedView` in `RoundSubscriptionTest`.
