# A power loss emptied `policy.toml` or a signed roster

**Found by** a model tester, with a library that drops unsynced writes. After `enrol install` and `roster sign` had exited with 0, their files had no bytes. A key holder lost the directory of its stored roster.

**Cause.** Those three writes had no fsync.

**Fix.** The policy is written like the installed roster, and before it. `roster sign` fsyncs its output. A node that creates its data directory for a roster fsyncs the parent.

**Test.** `RosterProceduresTest.firstInstallWritesThePolicyDurablyBeforeTheRoster`. The other two have none, since the tests cannot drop unsynced writes.
