# Unattended imports misread rows

**Found by** model testers and reviewers of earlier releases. An unattended import may not reject a file for one patient's row, so it read on. A site's first start was such an import too; it is now judged as the command is.

| Misreading | Fix | What remains |
| --- | --- | --- |
| Rows below a renamed header are read by the first one. | Skipping them was [undone](one-patient-hid-other-rows.md). | All. The site raises its alert. |
| Rows that all end with an undeclared separator were skipped, and the site paid. | A file in which no row matches the header is rejected. Accepting the rows would misread R's row names, and a threshold would let one row decide at its edge. | None |
| A line of a multi-line cell is another patient's row. | Joining lines was [undone](one-patient-hid-other-rows.md). | See below. |
| A file that was deleted, created again and left half-written passed as renamed. | Where the times are ambiguous, the kernel's events decide (`WriteMonitor`). | See below. |

**Why two residues have no fix.** `9,"a` / `1,b` / `9,c"` is either one patient's note or three rows with two stray quotes. Reading one row lets patient 9 hide patient 1, reading three invents patient 1, and declining shows patient 9's cell. Likewise, a file that was renamed in the clock tick of its last write has the same attributes as one that was written in place beside a new log file. Only a process that watched can tell them apart, and declining both would stop ordinary exports on network file systems. The half-written file has fewer rows, and no withdrawn one.

**Cost.** A rename within the tick of the last write is imported 1 s later, inside the reload's 8 s.

**Tests.** `SnapshotWatcherTest` and `PatientRowsTest`. They have the residues as expected failures.
