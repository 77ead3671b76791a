# A silent site was dropped although the floor needed it

**Found by** a model tester, with two regions of 10 and a floor of 18. Two sites of one region died, and one of the other was cut off for 10 s. Its region sealed after 5.6 s, and the paid round had 17 sites.

**Cause.** A region's share of the floor allowed for the loss of whole regions, but not of single sites.

**Fix.** Under a `period` of a minute or more it allows for any loss that the floor can spare, so every silent site gets its 30 s. A shorter period keeps its rule, and its known issue: that wait would be most of each round.

**Cost.** In a federation of few regions too, each dropout delays its version by up to 27 s.

**Test.** `RegionalPolicyTest.silentSiteIsAwaitedIfTheFloorWouldNeedItWithoutSomeSitesOfAnotherRegion`. It replaces a test that required the early seal, and another such test now uses a short period.
