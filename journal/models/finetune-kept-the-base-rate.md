# `finetune` saved another model than it had cross-validated

**Found by** a model tester. At a hospital with an outcome rate of 0.242, the fine-tuned model's mean risk on other records was 0.123, and `predict` no longer warned of its calibration.

**Cause.** The cross-validation started from the model with a refitted intercept, so the smallest deviation looked sufficient. The final fit started from the published intercept, which that deviation could not move.
`predict` took every fine-tuned file as calibrated, even one from three records.

**Fix.** The command fits the intercept once, and uses the result for both steps. It does so under `--prior-deviation` too, so that the printed deviation reproduces the file.
With under 25 records of an outcome the intercept is not corrected, as `recalibrate` would refuse to, and the file keeps `risk_calibration`.
Cross-validating from the published intercept was rejected: a different base rate alone would then select a large deviation for every weight.

**Cost.** The same records and deviation give other weights than in 0.4.1. Earlier files keep their scores, and nothing in them shows the fault, so they must be fine-tuned again.

**Tests.** `finetuneCorrectsTheMeanRiskUnderTheSmallestDeviation` and `finetuneOnTooFewOutcomesKeepsTheCalibrationWarning` in `LocalModelUseTest`.
`ModelFilesTest.descriptionHasAFixedText` fine-tunes on three records, so its exact metadata gains that key.
