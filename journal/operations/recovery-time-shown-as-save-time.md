# A recovery's time was shown as the last version's

**Found by** a model tester.

**Symptom.** After a national restore, `status` gave the time of the recovery as "Latest version saved".

**Cause.** `RoundHistory` took the time of any command that added versions, including recovered ones.

**Fix.** A record has no time. A recovered version gets the time of its round if the history has it, and otherwise none.

**Test.** `RoundHistoryTest.recoveredVersionNeverHasTheTimeOfTheRecovery`.
