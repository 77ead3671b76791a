# A task read its source's codes and held-out patients differently

A model tester ran `task add --from` without the source's `code_systems` line. Codes then hashed to other weights, and the AUC fell from 0.758 to 0.578. With a higher `held_out_fraction`, `evaluate` scored patients who had trained the source: 0.650 for a true 0.612.

The command compared only the encoding and the numeric columns. It now refuses both differences, with the line to write. A task whose source held out nobody holds out nobody either. Inheriting the code systems silently was rejected, since a task's file would then mean different things with and without `--from`.

Test: `TasksTest.taskCannotReadItsSourcesCodesOrHeldOutPatientsDifferently`. Cases: `answers/1` and `answers/2`.
