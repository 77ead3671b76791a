# The restore simulation hid a false first start

**Found by** a model reviewer. `RestoreSchedule` gave every empty national group a key holder's round once any version had been served. No key holder has one before round 1, or after all have restarted.

**How it shows.** Without that round, 7 of seeds 0 to 9,999 reuse a number or lower `latest`. Seed 919, which once showed this state, is not among them. It was not run on real processes.

**Cause.** An empty group hears a majority of regions that were emptied or never got a record, while the witnesses are cut off. A first start with those regions down gives the same answers.

**Open.** Only a first start that waits for every region would fix it, and P8 requires only a majority.

**Tests.** The schedule now assumes the round only when no answer has a record, and all 10,000 seeds pass. Its form before [K7](../recovery/k07-number-reuse.md) was not restored: that knew which regions had lost data, which the product does not.
`RestoreSimulationTest.emptyGroupWaitsForTheLastWitnessWithoutAKeyHoldersRound` is expected to fail.
