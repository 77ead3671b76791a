# A site pays although its trainer's process was never created

**Found by** a model tester, who renamed an own trainer's directory during training under the hospital unit. It is open.

**Symptom.** The site paid for a zero update in 6 of its 8 releases, although no record was read.

**Cause.** A site declines for free only if it cannot write the trainer's input. An exception from the creation of the process counts as a failed training, which must stay hidden.

**No fix was built.** A site that checks in and then declines could waste its region's releases instead of its own.

**Test.** `CommandTrainerTest.processThatCannotBeCreatedIsASetupFailure` is expected to fail.
