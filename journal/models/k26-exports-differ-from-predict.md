# The exports disagreed with `predict`

Model testers found the first two, and the search for the same mistake the others.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The table gave 0.19 for a glucose of 181, and `predict` 0.27 | The bound 181.019 was printed as 181 | A label has the smallest double of each bin. Any rounding misplaces some number. |
| ONNX counted `E11.9;E119` twice | It summed one weight for each spelling | The graph sorts each row's code numbers and drops repetitions. Comparing all pairs would need quadratic memory. |
| ONNX ignored `NA` in a list, which encodings 2 and 3 score | The vocabulary split cells by other rules than the encoder | It keeps only spellings of the features that the row has |
| ONNX had the wrong bin above 2^40, as for a red cell count per litre | The range of bins was fixed | It extends to the file's numbers |

The cost is longer labels in `--explain`. `ExportCommandTest` compares both exports with `predict` on seeded rows at the bins' bounds.
