# A row of totals was a record

A known issue: a last row with a count in the id column, and sums in the numeric ones, was valid.

A caption alone cannot decide, since `Total` is also a kind of hip replacement. `TotalsChecker` compares the last record's numbers with the sums above it. It needs two addends with a caption, or ten without. The command refuses the export instead of skipping the row, because tasks read the same stored export, and there no row may depend on the others.

Subtotals and means are not recognized. Test: `TableImportTest.rejectsTotalsWithACountInTheIdColumn`.
