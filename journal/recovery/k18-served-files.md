# K18: served versions lost their files with the national disks

A model tester found it at 4,000,000 values. A version that was served 0.5 s before the loss had no files afterwards. A backup that was 19 versions
old lost the 6 after it, although a day has 72.

## Cause

Only records were witnessed; files followed in the background. A region kept 64 versions within 512 MiB, and the weights used most of that.

## Fix

The leader asks both assigned regions to copy a version's replay files, and serves it once one has committed them. Another region replaces one that
is down after 1 s, and two more are asked every 10 s. A region keeps the replay files of 144 versions within 2 GiB. Derived files have their own 512 MiB.

My first version downloaded as a reader, and `SlowReaderTest` showed that stalled readers then blocked a publication. The copy now uses the rounds' quota.

Rejected: waiting for both regions, which puts the slower link into every round; and for half of them, which multiplies the national traffic by 9.

## Cost

Each publication waits for one transfer of 2 bytes a value and a regional commit, and every 32nd also for the optimizer state. A regional replica can use
2.5 GiB instead of 512 MiB. With one or two regions, a shorter period or a much larger model needs more frequent backups.

## Tests

`NationalRestoreTest.servedVersionSurvivesAnImmediateLossOfTheNationalDisks` and `FileRetentionTest`.
