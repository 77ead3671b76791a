# A regional disk passes its check without space for the payloads

**Found by** a model, in the code. A model tester reproduced it with one replica on a tmpfs of 12 MB and 1,000,000 values: 8 sites paid, 2 delivered, and the round was refused.

**Cause.** The check requires space for one model and one log segment.

**Open.** With a requirement of 16 bytes a value, no site paid. That was tried only against the test below. The same check runs during a round, when the stored payloads would count against it.

**Test.** `SmallRegionalDiskTest.noSitePaysIfItsRegionCannotStoreEightPayloads` is expected to fail.
