# A site paid for noise when its own storage failed

A model tester left 2 MiB free beside a 4 MB model, and in another run deleted `trainer/`. The own trainer never started, and the site paid for noise in every round. Writing the trainer's input was part of the
timed task, whose every failure is hidden because it may depend on a record.

That step reads no record, so its failure is now a free `STORAGE_FAILURE`. A missing output cannot be told from a trainer's failure, so the site also requires space for input, output and logs before it checks in or trains.
Deleted subdirectories are created again. Reserving the space was rejected: the trainer creates its output itself. Space that disappears during a run, or that the trainer needs for other files, still costs a release.

A tester also found that the trial created the data directory without an fsync of its parent, so a power loss could remove the ledger. It is now created durably.

Tests: `SiteRoundTest.declinesAtNoCostIfTheInputOfTheTrainerCannotBeWritten` and `createsDeletedSubdirectoriesAgain`, and `CommandTrainerTest.deletedDirectoryIsCreatedAgainAndAnUnusableOneIsNoTrainerFailure`.

## A disk that fills while the trainer runs

A model tester filled the disk during a run. The trainer could not write its output, and deleting its input made room for the payload, so the site paid for noise.

The site now checks the free space again when building starts, and declines for free if the trainer's input and output would not fit. The check runs after every outcome, so it does not reveal a failure.
An overrun's files may still exist at that time, and a failure leaves one more log. So the space that a round needs at its start now covers all those files in addition: 16 bytes a value and 5 MiB instead of 8 and 3.

Declining only after a failure was rejected, since a full disk would then show whether the trainer had failed. For the same reason, a disk that is free again by that time still costs the release:
only the failure shows it (`paysNothingIfTheDiskIsFullOnlyDuringTraining`).

Sampling the free space throughout the training duration was examined too. It would see a disk that stays full for a while, but a trainer's `HOME` is on that disk until the run ends. A cache that grows with the records
would then cause a visible decline, where today it is hidden by noise. A sample at the trainer's exit would also show when it exited. The site cannot tell the test's trainer from one that reports a full disk for one patient's row, so no fix keeps that failure hidden.

Test: `SiteRoundTest.declinesAtNoCostIfTheDiskFillsDuringTraining`.
