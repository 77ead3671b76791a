# K16: a restore undid `pause` and `resume`

A model tester found it. A `pause` that was confirmed while the only region was down was gone after a national restore, and sites paid for 3 more
versions. A backup from a pause also brought that pause back after a `resume`.

## Cause

`pause` was confirmed at the national commit, and reached the regions later. A recovery could only add a pause, since regions' controls were unsigned.

## Fix

The leader's reply says whether half of the regions store the pause. The command repeats until they do, and otherwise exits with 1; the pause
applies meanwhile. Every recovery reads one of those regions, or pauses after an accepted loss. The leader now signs the controls with their generation.
A recovery ends its backup's pause if the newest signed controls are not paused and a confirmed majority has answered.

Rejected: a pause after every restore, which needs an operator where none was needed; and resuming on unsigned controls, which would let one region start paid rounds.

## Cost

`pause` fails while under half of the regions run. After a restart of most regions, a backup's pause stays until the next `resume`.

## Tests

`NationalRestoreTest.pauseIsConfirmedOnlyOnceItSurvivesARestore` and `RecoveryPlannerTest.onlySignedControlsOfConfirmedRegionsEndThePauseOfABackup`.
