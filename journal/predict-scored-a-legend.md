# `predict` scored a legend

**Found by** a model tester, as a lead. On 0.4.1, `Legend,,,`, `Column,Description,,` and `sex,sex at birth,,` below a table each got a probability.

**Cause.** A spreadsheet pads them to complete rows, which read as records with missing values. Training skips them for their missing label.

**Fix.** Without labels, `LegendDetector` marks a known title, or a padded column name below an empty row, and the entries that follow. They are listed without a probability, since each could be a record.
A patient named Key or Field is scored if the row has any other value.

**Rejected.** Marking every padded row without a digit, wherever it is: `smoker,M,` and `CD4 count,,` are records.

**Cost.** Those rows count as skipped, so more than 5 that exceed 10% of the rows reject the file.

**What remains.** A legend with another title has the same bytes as records with missing values.

**Tests.** `CsvTableLayoutTest.scoresOrListsEachPossibleRecord`. `skipsLegendWithAnUnknownTitle` is expected to fail.
