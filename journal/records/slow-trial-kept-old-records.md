# A slow start-up trial never saw a smaller records file

Found by a model tester.

**How it showed.** It was found in the code. In a test under the patient unit, the trial kept overrunning on 200,000 patients after the file had 10.

**Cause.** The built-in trainer holds a copy of the records, and `RecordsMonitor` starts only after the trial.

**Fix.** Each retry first reloads a changed file. An invalid one is logged, and read again at the next retry.

**Test.** `TrainerTrialTest.smallerRecordsFileEndsTheRetriesOfASlowTrial`.
