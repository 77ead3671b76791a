# `predict` scored other cells, or dropped patients

Model testers found three cases, each with exit status 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| R's row names shifted all 50 rows' columns | An excess field was ignored if the last was empty | Any excess field makes the row invalid |
| Patient 102 got the risk of patient 104, and two patients vanished | Two stray quotes joined three lines | Lines that resemble separate rows are never scored as one, unless the header is quoted. With tabs or bars they are rows; otherwise each is listed without a score. |
| `Total hip replacement` was a row of totals | A missing category was the evidence, although the schema had none | Only a bare caption marks totals. With further words the row is a record if the schema has no categories and an unused column has a number, and is otherwise listed without a score. |

A warning beside the score was rejected, since the score would still be wrong. So was guessing that the first field is a row name: a separator at the end of each row has the same bytes.

The cost: a file whose rows end with a separator that its header lacks is now rejected, with a message that names the remedy. So is a quoted note whose lines have as many separators as rows, until the header is quoted.

`CsvRecordsTest.eachPatientHasItsOwnCellsOrAnError` shows all three.

## Trailing separators are read again

A model tester showed that cost to be lost budget: after the upgrade, a patient-unit site had no valid row, and paid for its remaining rounds.
`TrailingSeparators` now accepts one excess empty field if the shifted reading is invalid: the label or a number is valid, and the next field is not.
Under the patient unit each row decides alone, by its label. A vote of the rows was rejected there, since one patient could remove all others. Other readers use the whole file, at the cost of one more pass over such a file.

Python's `read_patients` knows no label, so no row gives it evidence, and a row name as the id would split a patient. It omitted these rows in 0.3.0 too. The caller can now declare `trailing_delimiter=True`.

What has no fix: under `mrn,code,label,flag`, the row `1,7,1,0,` is valid in both readings, and stays invalid. Conversely, a shifted row whose true label is invalid is
misread under the patient unit if the preceding cell is a valid label, since it has the bytes of a correct row. So is a row with an empty last cell and an unquoted separator in a used cell after the label.

Tests: `rowsThatEndWithASeparatorAreRead`, `excessEmptyFieldIsIgnoredOnlyIfTheLabelExcludesAShift` and `cellsOfOnePatientChangeNoOtherPatientWithTrailingSeparators` in `PatientRowsTest`.
The shared case "excess empty field" had required a row with a trailing separator to be invalid. It now has a row that is valid in both readings.

## A shift after the evidence

A model tester got wrong scores and exit status 0 from `predict` for `1,70,Surgery, general,F,` under `mrn,age,ward,sex,readmitted`. The age counted as evidence, although the shift starts after it.
Evidence must now be in the last used column, and [the patient unit accepts none](../privacy/k02-one-patient-many-rows.md), so its three tests above are removed or expected to fail.
The cost: rows with a trailing separator are invalid if the last used column is text. Test: `unquotedSeparatorInACategoryAfterANumberGetsNoScore`.
