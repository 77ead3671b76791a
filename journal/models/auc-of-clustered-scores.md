# The AUC interval missed for very large or nearly constant log-odds

A model tester evaluated `40 x - 60` and `0.004 x - 2`, and got 0.815 (0.768 to 0.862) and 0.557 (0.314 to 0.800) for 0.880. Log-odds are clamped to 30 in magnitude, and the narrowest bin is 0.05 wide. The allowed bias, half the squared fraction of ties, holds only for smooth scores.

The margin now also covers half of the pairs that lie in a cluster: those at most one bin apart, beyond what the pairs at a distance of two predict. That count is bilinear in the two labels' histograms, so noise does not inflate it. Allowing half of all ties was rejected, since it would widen every interval. The histogram cannot tell equal scores from nearly equal ones, so a model with few distinct scores gets a wider interval than it needs.

The audit reproduces a result's text, so a request names its `estimator`, and one without it keeps the earlier intervals. A task's default id ignores that key, so a repeated command spends nothing after the upgrade. The calibration slope of clamped log-odds was not examined.

Test: `GroupEstimatorTest.aucIntervalCoversWhateverTheScaleOfTheScores`.
