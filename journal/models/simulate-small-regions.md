# `simulate` trained on regions that no round includes

**Found by** a model tester. With a region of 9 small hospitals and one of 7 large ones, `simulate` forecast an AUC of 0.739. The real federation spent its budget for 0.553.

**Cause.** The command took every site of the file, without the 8-site rule.

**Fix.** It omits and names each smaller region, and refuses a file whose other sites cannot reach the floor. The omitted sites still count in the roster's size and total weight, as in a real round, so they shorten the hospital unit's step.

**Tests.** `omitsARegionOfSevenSites` and `refusesAFederationWithoutARegionOfEightSites` in `SimulateCommandTest`.
