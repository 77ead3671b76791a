# A file with row names and no labels was read shifted

**Found by** a model tester, as a lead. Under `mrn,sex,flag,label`, R writes `1,70,M,1,` for a row name and a missing label. If no row had a label, `evaluate`, `finetune` and training under the hospital unit took the flag for it.

**Cause.** `TrailingSeparators` counted a valid label before an empty field as evidence against a shift, but that field can be the missing label.

**Fix.** Such a file is read only if row names are excluded: most rows have a number that is valid only without the shift, or a first cell repeats among the first 10,000.
Refusing only the row names 1 to `n` was rejected, since a subset such as today's patients has others.

**Cost.** A file with trailing separators, a unique first column, the label last and no number before a text column is rejected, as in 0.4.0. The message names the remedy.

**Limit.** Two such unlabelled files that are concatenated repeat their row names, and have the bytes of a correct file with repeated ids.
A model tester also found that row names pass if the last used column is numeric and holds words in most rows (`rejectsRowNamesBeforeAnInvalidNumber`).
That file is invalid in its true reading and valid in the other, so only refusing every trailing separator after a unique first column would catch it.

**Test.** `CsvTableLayoutTest.readsTrailingSeparatorsOnlyIfRowNamesAreExcluded`.

## That refusal was tried

A model developer required a repeated first cell in every file with trailing separators. `rejectsRowNamesBeforeAnInvalidNumber` passed, but ordinary exports with one row for each patient were rejected:
`CsvRecordsTest.labelledRowsThatEndWithASeparatorGiveTheSameRecords` and a case of `eachPatientHasItsOwnCellsOrAnError` failed. It was discarded.

No rule passes both. Under `mrn,age,crp,comment`, pandas with `index_label=False` writes `1,101,70,positive,` for patient 101. An exporter that ends each cell with a separator writes the same bytes for patient 1, aged 101.
