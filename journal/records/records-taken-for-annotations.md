# `predict` omitted records that resembled annotations

**Found by** model testers. Without an id column, `NA,NA,NA` and `day,,` got no output row. With one, neither did `Total,2,M,50,9` under `extent,mrn,sex,age,los`, nor `A1,,,,Day,Unit`. The exit status was 0.

**Cause.** `AnnotationDetector` was written for training, where a label marks a record. It also took any unused first column for the identifier, although the declared id had a value.

**Fix.** A caption replaces the identifier only if no id has a value, as in the Python package. For prediction, a row of missing values is a record if the file has no identifier.
Any other complete row that may be a record is listed without a probability. Scoring those was rejected: a row of units would get a patient's risk.

**Cost.** Without an id column, a note or a row of units in the text columns gives an output row without a probability.
A row of empty cells is still omitted, since spreadsheets append such rows.

**Tests.** `CsvTableLayoutTest.scoresOrListsEachPossibleRecord`, and the shared case "caption beside an id".

A model tester then found that a subtotal with categories, and a count in the id column, got a score. It has the form of the record above, so `predict` now lists both without a probability
(`skipsTotalsWithACountInTheIdColumn`). Such a row is still a record if it has no caption (`skipsTotalsWithACountInTheIdColumnAndNoCaption`, expected to fail) or, outside `predict`, a valid label.

## Totals without a caption have no fix

That test's file is `site,mrn,sex,dx/A,101,F,I10/A,102,F,J44/,2,,`, where `/` is a line break. An export of three patients, of whom patient 2 has no site, sex or diagnosis, has the same bytes, and that patient must be scored.
`readsPatientsWhoseIdentifierIsNotFirst` requires a score for such a row. Comparing the id with the number of rows above would drop patient 2 from that export, and under the patient unit would let other patients decide it.

The same holds with a caption. `Total,2,M,I10,1` under `extent,mrn,sex,dx,y` is both a subtotal and patient 2's total resection, and `North Total` or `Mean` can be the name of a site.
