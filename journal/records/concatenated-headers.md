# The second header of concatenated exports was misread

Found by a model tester. A second header with a byte order mark was scored as a patient. Below a reordered one, rows were scored with swapped columns.

**Cause.** `CsvTable` compared the raw fields with those of the header.

**Fix.** It compares normalized names. A repeated header that moves a column in use rejects the file.

**Cost and limits.** Each row normalizes one more field. Under the patient unit, a reordered header is only an invalid row, and the rows below keep the first order: rejecting or remapping them would let one row change the contributions of other patients, which breaks the sensitivity bound. A second header with a different set of names is not recognized.

**Test.** `CsvTableLayoutTest`: `skipsHeaderWithByteOrderMark`, `rejectsReorderedHeader` and `keepsRowsIndependentOfReorderedHeader`.

## Other names, and headers that were not recognized

A model tester got wrong scores with exit status 0 below a second header that renamed, added or dropped a column, that lacked the first one's trailing separator, or that followed a last row without a line break.
`predict` also printed scores before it rejected a header that moved only its `--id` column.

**Cause.** Only a permutation of all the first header's fields, empty ones included, counted as a header. The validation pass of `predict` omitted `--id`.

**Fix.** `RepeatedHeaders` accepts a row without numbers in which a number, label or declared id has its own column's name, or in which most cells are known names and one has moved or is the identifier.
Under the patient unit, that row is now the file's first warning however many rows were skipped before it. Python's `read_patients` logs it, and no longer makes a patient of it.

| Rejected option | Reason |
| --- | --- |
| Any two cells that equal column names | Categories such as `smoker` or `gout` often do, and a valid file would be rejected |
| Any row with words in the numeric columns | One record with `pending` would reject the file |
| Reject a header directly below the first | Some exports describe their columns there, and were read correctly |

**Cost.** A file whose second header only renames a used column is rejected, although its scores were right. A row without any number has all its cells normalized.

**What has no fix.** `patient,diagnosis,gender` under `id,sex,dx` has the bytes of a record with rare categories: `rejectsSecondHeaderWithOnlyOtherNames`.
Under the patient unit, the guarantee covers any inserted rows, valid or not. So a file with a second header is a neighbor of the file without that line, and a reader that rejects or remaps the `n` rows below it
moves the sum by up to `n` patients: `patientUnitReadsNoRowByTheWrongHeader`. Excluding such lines from the definition of neighbors would allow it, but weakens a released guarantee.

**Tests.** `rejectsSecondHeaderThatChangesAUsedColumn`, `scoresOrListsEachPossibleRecord` and `patientUnitReportsASecondHeaderAfterAnyNumberOfWarnings` in `CsvTableLayoutTest`,
the shared case "second header with other names", and `test_logs_a_second_header_only_if_it_differs`.
