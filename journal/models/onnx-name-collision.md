# A column named `probability` made an invalid ONNX file

**Found by** a model tester, as a lead.

**How it showed.** `model export` exited with 0, and ONNX Runtime refused the file.

**Cause.** An ONNX graph has one namespace. Inputs are named after the columns, and the output was always `probability`. A column such as `nareva/node0` collided with a generated name too.

**Fix.** Generated names get a prefix that starts no column's name. If a column is named `probability`, the output gets that prefix too. Other models' exports are unchanged, so it has no cost.
Refusing the export was rejected: a running federation cannot rename a column.

**Test.** `ExportCommandTest.columnNameCannotCollideWithATensorName`.
