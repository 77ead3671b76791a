# A shifted row was read if a spreadsheet had padded the header

**Found by** a model tester. Under `mrn,name,ward,age,stay,`, the row `2,Smith, J,12,70,3` was scored with age 12 and stay 70, and `predict` exited with 0. With the id after the name, `read_patients` made 21 patients of 2.

**Cause.** A spreadsheet pads every line to the widest. Both readers compared only field counts, and counted the header's empty last names.

**Fix.** In Java and Python, a row with a value after the header's last name is invalid. The rule uses one row and the header, so the patient unit's proof is unchanged.

| Rejected option | Reason |
| --- | --- |
| Accept a value after an empty field, as in a remark beside the table | An unquoted list of three codes before an empty cell has the same bytes |
| Accept an unnamed column that every row fills | So does `Smith, J` in every row, and under the patient unit no row may depend on another |

**Cost.** A correct row with a remark in an unnamed last column is invalid until that column has a name. The message says so.
Under the patient unit, a second model tester's 8 sites thus spent their whole budget on no records. That unit now keeps such a row if the id is the first column, which no shift can change.
With a later id, privacy outranks that loss, which `doctor` predicts. It is the same trade as for trailing separators.
`rowsWithAnUnnamedLastColumnAreRead` and `shiftedRowWithAFirstIdIsSkipped` in `PatientRowsTest` are expected to fail, one for each side.
A free decline of every header with an unnamed last column would end both, and was rejected without a build. A spreadsheet pads the header to its widest row, so one patient's row would decide whether the site takes part.
It would also stop every site that followed the documented remedy for trailing separators.

**What has no fix.** If the shifted row's last cell is empty, the padded row has the bytes of a correct one with other values: `Doe, J,M,` under `id,sex,dx,`. It is skipped only if a number or the label becomes invalid.
Refusing every padded header would catch it, but would reject ordinary spreadsheets and the remedy for trailing separators. `skipsAShiftedRowWithAnEmptyLastCellUnderAPaddedHeader` is expected to fail.

**Tests.** Two cases of `CsvTableLayoutTest.scoresOrListsEachPossibleRecord`, and the shared case "value under the header's padding".
