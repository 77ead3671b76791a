# A key holder 200 ms away never joined

**Found by** a model's code review, and shown by a model tester (`access/3`).

**How it showed.** The holder stayed empty. With two others stopped, nothing was served although 5 ran.

**Cause.** One call both found a quorum and looked for empty holders, and it ended 100 ms after the fifth answer.

**Fix.** The periodic survey and a seeding wait for all 7. The next claim names the nonces that the survey found, and the join runs in the background, so it delays no failover.

**Test.** `SeedingTest.emptyHolderJoinsAlthoughItAnswersLast`.

**Cost.** While one holder hangs, a survey takes the call's deadline of 10 s.

**Not fixed.** Each call of a join repeats 5 holders' sections, and has 10 s. With thousands of sites, a holder on a very slow link may therefore not join. That was not run.
