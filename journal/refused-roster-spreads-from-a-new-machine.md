# A new national machine spreads a roster that was refused

**Found by** a model tester. It is open, and 0.4.0 has it too.

**Symptom.** `roster publish` refused a roster that was signed from a discarded draft, since it undid a revocation. The tester installed it on a replacement machine anyway. The group adopted and served it.

**Cause.** A running node requires only compatibility of a peer's roster, so that one which holds a discarded draft can rejoin. An empty machine has no earlier roster against which `enrol install` could check.

**A fix** would make a national replica refuse a roster whose ancestor differs from the last committed one. A restored group must still accept its regions' rosters, so that needs its own tests. It was not tried.

**Test.** `RosterChangesTest.replicaCannotDeliverAnUnpublishedRoster` is expected to fail. It covers any unpublished roster, and has no revocation.
