# A trainer's working files were kept, or deleted while in use

A model tester found both. A trainer that copied a read-only directory into `HOME` left its files, which can hold records, on disk for ever. And a site's first round deleted every run directory,
including that of a concurrent `doctor`, which then failed a healthy trainer.

`RunDirectory` makes each directory writable before it deletes it, and its name holds its owner's process id. Each round deletes only the runs whose owner has ended. A file lock was rejected, since
a process loses its own POSIX lock by testing it.

Test: `CommandTrainerTest.roundDeletesOnlyTheRunsThatHaveEnded`. Its read-only directory is an obstacle only for a user other than root.
