# Import records instead of guessing at them

## Problem

A site parsed a live CSV file with about 1,400 lines of heuristics, repeated in Python, and watched for its writers with inotify and leases. Each guess had a counterexample among the known issues:
two stray quotes removed 2,000 patients, and an export that was killed at a line break was paid for.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Snapshot format | Canonical CSV and a manifest with the types. Python's `csv`, pandas and existing own trainers read it with no new dependency. | Parquet needs a writer in Java and pyarrow in each sandbox, and would gain nothing in a round, which reads the encoded scratch file. Not measured. |
| Grouping | The snapshot keeps the export's order and states each row's patient. The existing external sort groups it once, when it is loaded. | Sorting at the import would need a second sorter, for text. |
| Parquet | Hardwood, a jar of 0.7 MB, and the Snappy and Zstandard codecs | DuckDB would load a native database into a site for an unattended import. Not measured. |
| CSV | A splitter that sees one line | Libraries search later lines for a closing quote, which is the bug. |
| Totals | A default id pattern, and declared domains and ranges | Caption lists |
| Rename or write in place | `stat`: a new inode whose last change was no write | A watch service is inotify again, and does not cover a restart. |

A rename sets the file's change time, but in the clock tick of the last write that equals its modification time, and scripts do rename that fast. So the directory's time decides that case. A file that is
deleted, created again and killed is then mistaken for a renamed one if its directory changes just afterwards. Refusing all equal times would make correct exports decline at random.

## Cost

Earlier releases read undeclared multi-line cells. An unattended import now takes each line as a row, because both readings have the same bytes and only one can be safe.

`records import` took 5.0, 7.6 and 5.5 s for 400,000 generated rows of 8 columns, and 21.5 s for 4,000,000, in under 200 MB. The 32 cores had a load of over 100 from other jobs.

## The remaining misreadings

The constraint: whether a site takes part, and how it reads other patients' rows, must not depend on one patient's rows. A local alert may.

| Input | Result |
| --- | --- |
| Two stray quotes in a row | Fixed. The splitter reported only the first, which could be in an unread column. |
| An undeclared line break in a cell | Any open quote now raises the alert; before, a cell whose lines all had the right field count raised none. The lines still count as rows: they have the bytes of other patients' rows between two stray quotes. |
| The last line of such a cell | Fixed for prose. `7,"Dialysis` and `2020-01-01, stable",Z992,1` gave the second line a valid id and field count, so one patient's 468 visits became 468 patients, and moved a published total by 234 times the sensitivity. The regression case had passed only because it read an index of the earlier layout. Skipping every line with an unpaired closing quote loses `9,wound 2",A,1`, which must be read. Skipping it only below an incomplete row with an open quote failed the neighbors' property in 3 of 120 seeds. Chosen: skip a line whose field starts with a space and ends with an unpaired quote, which depends on no other line. |
| A second header with the same names in another order | Fixed: it applies to the rows below. Each of its fields is a column name, its id too, so no patient owns it. Rejecting the file was the other option, and loses a readable export. |
| A second header with new names | No fix. A row with an id and words in its typed cells looks the same, and would let one patient change all later rows. |
| Every row ends with a separator | No fix. Declining "if no row is valid", or above any fraction, has neighbors on both sides of its threshold. Reading each such row by itself misreads a shifted one whose last cell is empty: with a missing label and an unquoted comma, the flag before the label becomes the label. That would turn an alerted waste into a wrong record. |
| Totals with a count in the id column | No fix. The row is a valid record. Comparing it with the count or sums of the rows above makes it depend on every other patient. |
| `250.0` without a code system | No fix in one cell, since pandas writes the integer 470 as `470.0`. Deciding by the column lets one patient's `250.01` change everybody's features, and lets two hospitals differ. |
| A recreated, killed export whose directory then changes | No fix: its inode and times equal those of a correct rename, as above. A partial file at the first start has no earlier state to compare with. |

Of 65 respellings of one export through `records import`, 45 gave the same snapshot, 5 were rejected with their cause, and 10 differed only in a cell's typed text or on purpose.
Of the other 5, two differ only in text that the encoding normalizes, and three give ids a thousands separator. Those stay distinct, but `1.000` was read as the id `1`, so two patients shared one clip norm, and removing one could change the sum by twice that.
Keeping it as text would instead split the patient of an export that has both `1` and `1.000`. So an id of one to three digits and `.000` or `,000` now skips its row, with the cause. That depends on no other row.
