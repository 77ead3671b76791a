# The second header of concatenated exports was misread

Found by a model tester. A second header with a byte order mark was scored as a patient. Below a reordered one, rows were scored with swapped columns.

**Cause.** `CsvTable` compared the raw fields with those of the header.

**Fix.** It compares normalized names. A repeated header that moves a column in use rejects the file.

**Cost and limits.** Each row normalizes one more field. Under the patient unit, a reordered header is only an invalid row, and the rows below keep the first order: rejecting or remapping them would let one row change the contributions of other patients, which breaks the sensitivity bound. A second header with a different set of names is not recognized.

**Test.** `CsvTableLayoutTest`: `skipsHeaderWithByteOrderMark`, `rejectsReorderedHeader` and `keepsRowsIndependentOfReorderedHeader`.
