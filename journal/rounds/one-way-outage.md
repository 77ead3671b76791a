# Sites paid during a one-way outage

**Found by** a model tester. The national tier could not dial two of three regions, which could still dial it. A spec was issued 47 s later, and its version was served only after the outage.

**Cause.** The policy counted the regions' subscriptions, but a record is stored over connections that the national leader dials.

**Fix.** While the leader fetches a round's keys, it also calls every region. A spec needs answers from enough regions to store a version.

**Cost.** One status call to each region before a spec, in parallel with the key holders' calls. Without those answers, an opening is up to 3 s later.

**Test.** `NationalPolicyTest.specNeedsRegionsThatAnswerTheLeadersOwnCalls`.
