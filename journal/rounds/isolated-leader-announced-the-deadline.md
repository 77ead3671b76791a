# A leader that could accept nothing announced the deadline

**Found by** a model tester. From just after a spec, the national group was cut off from all regions, or its disks hung. In another case the leader changed during an extension.

**Symptom.** All 30 sites paid, and the round was refused within 0.4 s of the repair.

**Cause.** Only a missing or paused leader counted as an outage, and the extension was local to one replica.

**Fix.** `DeliveryOutage` also counts 5 s without any region, and blocked disks. The heartbeats carry the age of the extension.

**Cost.** A paid round whose regions have all stopped ends later. The extension stops once the round is two deadlines old: regions may never return, and the roster that replaces them waits for the round.
A longer outage therefore still refuses that one round.
A second model tester replaced machines in every region, and the extension delayed the roster that they needed. A pending roster now ends it too.

**Tests.** `DeliveryOutageTest` and `NationalOutageTest.paidRoundIsSavedIfTwoLeadersHaveNoRegionAtItsDeadline`. They replace two expected failures, which assumed a fix inside `NationalPolicy` and `OutageDetector`.

`DeliveryOutageTest.extendsAPaidRoundWhoseRegionsReturnAfterThreeDeadlines` is the expected failure for the longer outage.
