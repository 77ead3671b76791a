# Cells and labels were misread

Model testers found each of these with `predict` or `evaluate`. Encoding 4 is the new default, and earlier encodings keep every feature that they gave to a code.

| How it showed | Cause | Encoding 4 | Encodings 1 to 3 |
| --- | --- | --- | --- |
| With the label `-`, 80 rows without an outcome were negatives | Labels shared encoding 1's missing values, which include `-` | `LabelParser` keeps `-` | The same |
| `TRUE` did not match the label `T` | Only the cell was normalized | The lists are too, if they name opposite Booleans | The same |
| `NA` in a code list was a diagnosis | The cell was folded to lower case before it was split | It is missing; `Na` remains a code | It keeps the weight that training gave it, and is named |
| `10⁹` was 109 | NFKC | It is 1e9; other superscripts are invalid | Invalid |
| `1.015` was 1015 | Encodings 1 and 2 followed the other rows | Invalid, as in 3 | Invalid |
| `250.0` was `250`, `T` was `1`, and `F` was `N` | Without a code system they are one feature | The file is rejected if the column has both and a value such as `250.01` or `M`. With both alone, it is named. | Named |

The last row has no fix in one cell: `470.0` from pandas must equal `470`, and the ICD-9 code `250.0` must differ from `250`. Rejecting every such cell would reject
any pandas export of an integer column with a missing value. A column with one spelling merges nothing. Under the patient unit the rejection is a local alert, since no row may decide whether a site takes part.
Two hospitals that each have only one of the two values are not detected; `code_systems` prevents that.

A new federation takes the encoding of its `model.initial`, so that a federation file of 0.3.0 still works. `predict` validates the file before it prints, because a rejected file's scores may be wrong.

The cost: `predict` parses its file twice. Under encodings 1 and 2, a number with one thousands separator and no fraction no longer gets a score.

`CellEncodingTest` shows these in `comparesCells`, `numberThatNormalizationWouldChangeIsInvalid`, `namesValuesThatAreMergedOrSplit` and `labelMatchesOnlyItsOwnList`, and `CsvRecordsTest` in `earlierEncodingInfersNoThousandsSeparator`.
