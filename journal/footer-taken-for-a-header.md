# A footer with column names rejected the whole file

**Found by** a model tester. Release 0.4.0 read a file that ends with a legend such as `mrn,medical record number`, or with `Statistic,Age` above `Mean,54.5`. After [the fix for second headers](concatenated-headers.md), `predict` and `evaluate` rejected it.

**Cause.** A row that resembled a changed header rejected the file at once, although no row below it could be misread.

**Fix.** If that row lacks a column in use, it is invalid. The file is then rejected only by a complete row below it that is no annotation, unless the first header has been repeated in between. The patient unit is unchanged.

**Limits.** A legend whose rows are padded to the header's field count still rejects the file, since they could be records.

**Test.** `CsvTableLayoutTest.readsRecordsAboveAFooterWithColumnNames`.

`CsvTableLayoutTest.readsRecordsAboveAPaddedLegend` is expected to fail, and shows the limit.
