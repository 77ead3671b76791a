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
