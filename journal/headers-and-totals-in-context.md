# Headers and totals that have the form of a record

**Found by** model testers, and listed as known issues in 0.4.1. The rows below `patient,diagnosis,gender` were scored by the first header `id,sex,dx`. The totals `,2,,` and `North Total,2,F,` were scored as patient 2.

**Cause.** Each row was classified alone, and alone these rows are possible records. Only the patient unit needs that restriction.

**Fix.** The other readers compare a row with the records above it, in `PrecedingRecords`; [the reference](../docs/reference/model.md#a-second-header) has the rules. Memory is bounded by a sample of the first 50,000 cells.
Python's `read_patients` serves only the patient unit, and is unchanged.

| Rejected option | Reason |
| --- | --- |
| Reject the file for any row below such a header | A footer such as `Ward,Beds,Share` has the same form. Its rows are only invalid. |
| One column that loses its digits | The id `UNKNOWN` does that |
| Any id that equals the count | Serial ids from 0 all do, and one of any descending sequence |

**Cost.** The rows below a translated header are invalid even if it keeps the order of the columns.

**Still open.** A header is missed after an empty row, or if fewer than two columns always have digits (`rejectsSecondHeaderWithOtherNamesBelowColumnsOfWords`).
A count is missed among small ids (`skipsTotalsWithACountAmongSerialIds`), or if it counts distinct patients. Both tests' files are also valid records.

**Tests.** In `CsvTableLayoutTest`, `rejectsSecondHeaderWithOnlyOtherNames` and `skipsTotalsWithACountInTheIdColumnAndNoCaption` were expected to fail, and now pass unchanged.
`scoresOrListsEachPossibleRecord` has records and footers that must not reject a file, and `patientUnitIgnoresThePrecedingRecords` covers the exception.
