# One patient's cells changed other patients' rows

A model tester found three ways to exceed the sensitivity `B`.

| Trigger | Effect on the published total | Cause |
| --- | --- | --- |
| A quoted line break in 468 rows of one patient | 116 `B` | Each line was parsed alone, so a cell's last line became a row with another id |
| An unpaired surrogate at the end of a UTF-16 line | -120 `B` | The decoder replaced it together with the line break |
| Ids such as `="00123"` in Python's `read_patients` | 3.85 `B` | Python had fewer rules for ids than Java |

## The fix

`TextFile` and `CsvScanner` find delimiters among code units, and decode each cell alone. The header selects a dialect, and the proof defines neighbors for each:
RFC 4180 for commas, semicolons or a quoted header, and one row a line for other tabs and bars. `_records.py` and `_cells.py` have the same rules.
The header is now the row that ends first, since a patient's cell could close a title's stray quote and hide it. An id without a letter or digit, such as `####`, is invalid in both languages.

| Rejected option | Reason |
| --- | --- |
| Keep one row a line, and reject unbalanced quotes | A cell's middle line has no quote |
| Reject a file with a quoted line break | One patient would decide whether the site takes part |
| Choose the dialect from the rows | One patient would change how all others are read |
| FastCSV, or Python's `csv` | Both fail at a size limit inside a quoted cell, and cannot find that row's end |
| RFC 4180 for tabs too | Database tools write tabs without quoting, and two stray quotes would remove every row between them |
| A configuration key | Its default needs the same rule, and the header already travels with the file to `predict` and to an own trainer |

## What has no fix

No reader serves both dialects; the proof page has the argument. An export that contradicts its header is outside the guarantee. There are two such cases.
A comma-separated export without quoting loses the rows between a cell that starts with a quote and a later cell of that column that ends with one, if no quote lies between them.
A tab-separated export that quotes cells but not its header gains a patient if a cell's middle line is a complete valid row. In both, the built-in trainer logs the lines and the remedy.
`test_export_that_contradicts_its_header_keeps_other_patients` has both as expected failures. Release 0.3.0 read the first correctly, and valid RFC 4180 wrongly.

## Cost

Under the patient unit, a tab-separated line whose first quote ends a cell, as in `wound 2"`, no longer trains unless the header is quoted. Comma-separated rows with quoted line breaks now do train.

## Tests

`PatientRowsTest` and `test_patients.py` share the ids and files of `patient-cases.json`. Each also inserts one patient's random cells into a file, for 120 seeds
over 4 separators, 5 encodings and both kinds of header, and requires the other patients to be unchanged.

## Heights in a tab-separated file

A model tester found that this cost skipped every row with a height such as `5'10"`. In both languages, a quote after feet and inches now ends no quoted cell. The rule reads one line, so the proof is unchanged.
`unquotedTabFileKeepsARowWithAQuote` and the shared case "feet and inches with tabs" show it.

| Rejected option | Reason |
| --- | --- |
| Accept a quote after any digit, as in `wound 2"` | A quoted note that ends with a pasted table has the same last line, and its date would become a patient |
| Skip the line only after an unclosed quote | One patient's quote would remove another's row |
| For commas without quoting, read the lines between two stray quotes as rows if all are valid | Python's `csv` and pandas quote cells but not the header. They write the same bytes for one patient whose note holds those lines, so that patient would become many. |

## Both exceptions are reverted under the patient unit

A model tester showed that each split one patient into many.

| Export | Cause |
| --- | --- |
| Tabs, with a quoted two-line note that ends in `5'10` | The closing quote was read as an inch mark, so text from the note became an id |
| R's row names, with a missing label after a 0/1 column | The empty label was read as a trailing separator, so the row name became an id |

Each line has the same bytes as a correct row, and only other patients' rows could distinguish them. Both are invalid again, as in 0.4.0.
The cost: `unquotedTabFileKeepsARowWithAQuote` and `rowsThatEndWithASeparatorAreRead` are expected to fail again.
Tests: the shared cases "quoted note that ends with a height" and "row names and a missing label".

## Trailing separators have no fix under the patient unit

Release 0.3.0 read `1,A,1,` under `mrn,code,label`. Now a site pays on no records. Each way out breaks the guarantee:

| Option | Why it fails |
| --- | --- |
| Read the row, by a rule on the header and its own bytes | R writes the same bytes for row name 1, patient `A`, code 1 and no label. That patient's `n` rows `1,A,1,`, `2,A,1,` and so on are each a correct row of the first kind, so they become `n` patients. For any header, a 0/1 column before an empty one gives such rows. |
| Group the rows that share an id in either reading | In a correct file the second field is a code that many patients share, and one patient's rows could join two groups |
| Decline if no row is valid, or if most have the separator | Remove a good file's patients one at a time, and then add those of this file. The header never changes, so at some step one patient decides whether the site takes part. |
| Decline on a noised count | That is a further release, with its own cost and proof |

A header with the same trailing separator removes the ambiguity. The site's log, its alert and `doctor` name that remedy before the first round.

## A further attempt, and files with two meanings

A model developer let the patient unit use the whole file's evidence for trailing separators, as the other readers do. It read 1,002 rows, and one more patient without the separator left 1. That moves the sum by 1,001 patients, so it was discarded.
Reading the separators only in federations of 0.3.0 was rejected without a build: it would split patients in exactly those federations.

Each file below was written twice, by the two exporters in its row, and the bytes were equal. `/` is a line break, and `→` a tab. The header is `mrn,code,label`, with the row's separator.

| Rows | One exporter | The other | Test |
| --- | --- | --- | --- |
| `1,A,1,/2,A,0,` | A separator after each cell: patients 1 and 2 | `to_csv(index_label=False)` of pandas: patient `A` twice, without labels | `rowsThatEndWithASeparatorAreRead` |
| `7→"a/1→5'10"→1` | No quoting: a broken line of patient 7, and patient 1 | Python's `csv`: patient 7 only | `unquotedTabFileKeepsARowWithAQuote` |
| `7,"a,1/8,b,0/7,2",1` | No quoting: patients 7 and 8 | Python's `csv`: patient 7 only | `test_export_that_contradicts_its_header_keeps_other_patients` |
| `7→"a/9→x→1/b"→1` | No quoting: patient 9 between broken lines | Python's `csv`: patient 7 only | The same |

Each pattern can be repeated with `n` ids. The second exporter's file is then a neighbor of the empty one, so its sum is at most `B`, while the first's must hold `n` patients. No function of the bytes gives both.
Only a declaration from outside the rows can, and the header is that declaration.
