# A regional disk passes its check without space for the payloads

**Found by** a model, in the code. A model tester reproduced it with one replica on a tmpfs of 12 MB and 1,000,000 values: 8 sites paid, 2 delivered, and the round was refused.

**Cause.** The check required space for one model and one log segment.

**Fix.** It [requires 16 bytes a value](../operations/disks-too-full-for-the-cache-were-healthy.md). A region of more than 8 sites can still pass without space for all its payloads.
The same check runs during a round, when the stored payloads would count against a larger requirement.

**Test.** `SmallRegionalDiskTest.noSitePaysIfItsRegionCannotStoreEightPayloads`.

The larger region was not reproduced on real disks. `LeaderStepsTest.diskThatPassesItsProbeCanStoreThePayloadsOfFortySites` compares the two sizes, and is expected to fail.
