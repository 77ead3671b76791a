# A failover during a reseed reused served numbers

**Found by** a model's code review, and shown by a model tester (`access/1`).

**How it showed.** The leader was killed while a reseed waited for a region. `latest` went from 5 to 2, and versions 3 to 5 returned with other hashes. Both regions had the originals, stored the new files without complaint, and `status` advised emptying them.

**Cause.** Only the field `Seeding.hasSeeded` recorded that the regions had to be surveyed.

**Options.** A flag in the national log survives a failover, but not a loss of that log, which a reseed usually accompanies. A survey at every failover makes each one wait for every region. The key holders are the store whose certificate is too short, so the flag belongs there. A flag needs a rule for clearing it; an epoch does not, since the next certificate outranks it.

**Fix.** A seeded holder stores the epoch of its seeding. Any leader whose highest certificate is not of a later epoch surveys the regions. A region refuses the files of a record that conflicts with its own, and the leader counts no copy at a conflicting region. With fewer than 3 remaining holders, the order raises the epoch to the operator's clock, so nothing from before the reseed outranks what follows it. Regions also store the controls: after a reseed of all 7, the pause was gone and training started.

**Tests.** `SeedingTest.nextLeaderCompletesAReseed`, `regionRefusesTheFilesOfAnotherHistory`, `ConfirmedFactsTest`, and the model `seeding.cpp`.

**Cost.** New fields at the key holders and regions. A dishonest holder can make each failover survey the regions. A federation whose regions all conflict stops until an operator chooses a history.

**Later finds** by a model tester. A reseed also ignored an intact region if a majority of empty ones answered first; every survey now waits for all. After an emergency replacement of the national keys, no region's records verified, and the reseed never ended. It now ends if a remaining holder has those records.

If only regions have them, see [reseed-after-replaced-keys.md](reseed-after-replaced-keys.md).
