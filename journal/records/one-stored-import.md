# Every snapshot derives from one stored import

**Problem.** Model testers found two kinds of bug in 0.5.0.

- Each task imported the hospital's export again, with its own columns. The header was the first line that named them, so a query with the columns `P7654321` and `B20` checked in exactly if that patient had that diagnosis. Under the hospital unit, the task's import could also be rejected for one unknown label or one ambiguous number. Declines are free, so the questions were unlimited.
- Each snapshot had its own rule for being stale, based on the stamp of `records.csv`. An import from another file changed no stamp, so a kill between two tasks, or a task without a rule, kept 500 of 500 withdrawn patients.

**Decision.** An import copies the export and the declaration, and records the header's line and separator (`StoredExport`). That copy and the first task's snapshot are one generation behind one link (`Generations`). Any other task's snapshot is a cache: it is derived without a verdict, names its generation, and is unusable once the link has moved.

| Option | Why not |
| --- | --- |
| Keep only the header's position, and read the hospital's file for each task | A database has no file, and a file may be half-written by then. |
| Derive tasks from the first task's snapshot | It lacks other columns, and the rows whose outcome is still unknown. Queries did that, and their answers changed with the source. |
| Store one normalized table of all columns | Every column of a wide Parquet file would be decoded, and cells would be typed before their task is known. Only a database's rows are stored that way. |
| Remove unattended imports | Written first, and smaller: it closes every misreading. It also stops each hospital's nightly job, so it was undone. |
| Judge a renamed export as the command does | One patient's stray quote would decide a visible decline. |
| Fail the command if any task rejects the export | An operator's mistyped task would block a withdrawal. |

**A restored site.** Its backup and its old export can both predate a withdrawal, so it waits for the command. It knows from a ledger without a snapshot or a model cache, or from `last-import` beside `node.toml`, whose number exceeds that of a lost or rolled-back data directory. Neither helps if the ledger is lost and the node's directory is read-only or was restored to a state before any command.

**Cost.** The data directory holds one copy of the whole export, with the columns that no task reads. A task's snapshot is derived again at each start. A site pays for a task for which it has no valid row, until the hospital runs the command or removes the rule. A new path in `node.toml` needs the command.

**Tests.** `NeighborExportsTest` and `WithdrawalTest`.
