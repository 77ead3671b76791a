# `model approve` judged the previous version

A model tester approved a version whose risks were 44% of the truth, and was refused a calibrated one with its predecessor's figures.

A round evaluates the weights that it starts from, so version N + 1 holds the evaluation of version N. The command read only N's file.

`RoundEvaluations` now reads forward from N until the weights change, and also from the version that N republishes. While nothing has measured N, the command still refuses the successor of miscalibrated weights, and says so. It costs at least one more download.

Test: `TasksTest.approvalJudgesTheEvaluationOfTheVersionsOwnWeights`. Case: `clients/3-approval-reads-previous-evaluation`.
