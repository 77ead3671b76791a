# ONNX scored a code list of only `NA`

**Found by** a model tester, as a lead. Under encodings 2 and 3, the export differed from `predict` for the cell `NA` if the file also had a list such as `NA;I10`.

**Cause.** Those encodings read `NA` as a missing value if it is the whole cell, and otherwise as a code. The graph looked up each string by itself.

**Fix.** The graph omits the column's term if `NA` is a row's only string. `predict` and the other encodings' graphs are unchanged.

`NA;` and `[NA]` are codes, but give the same input as `NA`. So the graph follows the form that the exported file has, and the export refuses a file with both.
Emptying the cells of only `NA` resolves that, and changes no score.

**Tests.** `ExportCommandTest.onnxModelEqualsPredictForAListOfOnlyNa` and `onnxExportRefusesCellsWithOneInputAndTwoScores`.
