# The overall AUC interval was too narrow with one positive

Found by a model tester. With one positive record, 5 of 20 intervals of `model evaluate` contained the true AUC.

**Cause.** The sample variance of one value is 0, and only subgroups required 10 records of each outcome.

**Fix.** `Evaluation` applies that minimum to every AUC margin.

**Cost and limits.** Below the minimum, `auc_margin` is null, and `RecordsComparison` does not warn of an AUC below 0.5. The overall intervals of the slope and the Brier score are unchanged; their coverage with few outcomes was not measured.

**Test.** `AucMarginTest`: `omitsAucMarginBelowTenRecordsOfOneOutcome`.
