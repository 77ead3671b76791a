# A footer with column names rejected the whole file

**Found by** a model tester. Release 0.4.0 read a file that ends with a legend such as `mrn,medical record number`, or with `Statistic,Age` above `Mean,54.5`. After [the fix for second headers](concatenated-headers.md), `predict` and `evaluate` rejected it.

**Cause.** A row that resembled a changed header rejected the file at once, although no row below it could be misread.

**Fix.** If that row lacks a column in use, it is invalid. The file is then rejected only by a complete row below it that is no annotation, unless the first header has been repeated in between. The patient unit is unchanged.

**Test.** `CsvTableLayoutTest.readsRecordsAboveAFooterWithColumnNames`.

## A padded legend

A spreadsheet pads a legend to the header's field count, so its second row was complete and rejected the file. Below such a header, a row whose first cell is a column's name is now invalid instead.
It gets no score, and any other complete row still rejects the file. So the rule changes only files that were rejected. `variants` gave the same results before and after, on 40 variants.

**Limit.** The legend's rows count as skipped, so more than 5 that exceed 10% of the rows reject the file.

**Test.** `CsvTableLayoutTest.readsRecordsAboveAPaddedLegend`.
