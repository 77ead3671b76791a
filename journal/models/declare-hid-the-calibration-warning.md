# `model declare` silenced the calibration warning

**Found by** a model tester. After a declaration without `--public`, `predict` gave the same scores with no warning.

**Cause.** `predict` took `unnoised` to mean that a hospital had fitted the model, but `declare` also writes it for an unknown origin.

**Fix.** `declare` states `risk_calibration` in the metadata, and `predict` warns for any file that has it. `finetune` and `recalibrate` omit that key. A format-1 file that an earlier release declared has no such key, and looks like their output.

**Test.** `ModelFilesTest.undescribedFileNeedsADeclarationThatIsUnnoisedByDefault`.
