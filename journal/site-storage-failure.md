# A site paid for noise when its own storage failed

A model tester left 2 MiB free beside a 4 MB model, and in another run deleted `trainer/`. The own trainer never started, and the site paid for noise in every round. Writing the trainer's input was part of the
timed task, whose every failure is hidden because it may depend on a record.

That step reads no record, so its failure is now a free `STORAGE_FAILURE`. A missing output cannot be told from a trainer's failure, so the site also requires space for input, output and logs before it checks in or trains.
Deleted subdirectories are created again. Reserving the space was rejected: the trainer creates its output itself. Space that disappears during a run, or that the trainer needs for other files, still costs a release.

A tester also found that the trial created the data directory without an fsync of its parent, so a power loss could remove the ledger. It is now created durably.

Tests: `SiteRoundTest.declinesAtNoCostIfTheInputOfTheTrainerCannotBeWritten` and `createsDeletedSubdirectoriesAgain`, and `CommandTrainerTest.deletedDirectoryIsCreatedAgainAndAnUnusableOneIsNoTrainerFailure`.
