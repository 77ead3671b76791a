# A model with other tied names made every site pay for noise

A model tester published a model whose tied tensor had another name. `publish` needed no `--new-layout`, every trainer failed, and all 9 sites paid in each round. Tied names and the tensors' order exist only in
metadata, and both checks compared only the stored tensors.

Both now compare `TensorNames` too. A site whose trial model records no order accepts any, because older packages wrote none and such a federation may already run a model that has one. `publish` refuses that change as well.

Tests: `SiteRoundTest.declinesOtherTiedNamesAtNoCost` and `PublishModelTest.refusesInvalidModelsAndSavesNothing`.
