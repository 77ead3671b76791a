# The signed evaluation was wrong, or missing

Model testers found three faults with `model report`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The subgroups `F` and `N` had the same 13,220 records, and `E11.9` lacked those of `E119` | Values were compared without the column's code system, so both letters were the Boolean 0 | `SubgroupMatcher` uses the code system, which a subgroup's column may now declare. Without one, a cell's own spelling takes precedence, and `F` is a Boolean only beside `T`. |
| An AUC of 0.541 ± 0.043 for a model with 0.620 | The margin for pairs within a bin assumed a calibration slope from 0 to 2 | It covers the steepest slope that the odds of two separated bins allow |
| 12 planned rounds, or an approval two rounds before the end, left the final model unevaluated | Only a gradient round could schedule the last evaluation | A statistics round does so too, and a periodic one just before the last is postponed |

`model evaluate --by` had the first mistake too, which `ModelFilesTest.subgroupsFollowTheColumnsCodeSystem` shows.

Refusing subgroup values that normalize equally was rejected, since stored rosters have them. Adding half of all tied pairs to the margin needs no assumption, but
with a fifth of the pairs tied it alone reaches the limit of 0.1, so most AUCs would be `null`. A bound for any monotonic risk, from the rates on both sides of a bin, was built first.
It gave `null` for the calibrated model of `PatientUnitTest`, whose scores fill two bins.

The audit repeats the server step, so the last two changes are mechanism 4, and versions of mechanism 3 keep their bytes. The cost is a wider AUC interval, which is `null` if nearly all scores share two adjacent bins,
and one gradient round fewer after an approval two rounds before the end.

`EvaluationQueryTest.subgroupHasOnlyItsOwnValue` and `aucIntervalCoversAtAnyCalibrationSlope`, and `NesterovOptimizerTest.finalModelIsEvaluatedUnderEveryPlanAndApproval` show the three.
`earlierMechanismKeepsItsEvaluationAndSchedule` compares hashes with those of releases 0.3.0 and 0.4.0.

## A refused round at the end

If one of the last two rounds was paid for and then refused, the final model had no evaluation: either no budget remained to repeat it, or the last round took the gradient step instead.
The leader cannot choose the evaluation by itself, since the step ignores the sites' scores while the base version has a training copy.

Both of the last two rounds now evaluate. That changes the step's bytes, so it is mechanism 5. Nodes and the `audit` of 0.4.0 refuse it, so only a roster with `records.evaluation` gets it. Sites accept 4 and 5,
whose releases are the same. Without an evaluation the two steps are equal.

It costs such a plan one gradient round. In one `simulate` run on Diabetes 130 with 20 rounds, the last gradient round that remained added 0.0001 to the AUC.

`finalModelIsEvaluatedAlthoughTheLastPaidRoundIsRefused` and `finalModelIsEvaluatedWhicheverRoundIsRefused` fail under mechanism 4. `PatientUnitTest` checks both evaluations and the audit on real sockets.
With `nareva up` killed just after a site had paid for round 5 of 5, `model report` had no evaluation before the fix, and one of the final weights after it.

Two refusals among the last three rounds still defeat it, and the report then says how many rounds old it is. Sites can score weights only after their publication, so any `k` reserved rounds fail to `k` refusals.
`finalModelIsEvaluatedAlthoughTheLastTwoRoundsAreRefused` is expected to fail.

## Rounds after the forecast end

A model tester stopped 5 of 20 sites for one round, and 5 others for the next. Those 10 paid for a sixth round of a plan of 5, which trained, so the final model had no evaluation.

**Cause.** The step forecast the rounds that this round's floor could pay for, but the floor falls to `min_sites` as sites finish.

**Fix.** Under mechanism 5, once that forecast is 0, the step forecasts for the lowest floor. A second evaluation of the same weights by fewer sites would be noisier, so one with under 90% of the records is discarded.
Forecasting for the lowest floor throughout was rejected: only the smallest cohort would evaluate. So was evaluating in every round after a forecast of 0: sites that raise their caps would never train again.

**Cost.** Up to two of those later rounds evaluate instead of training.

**What remains.** The audited step has only the roster and the listed headers. They are the same whether or not an absent site can pay, and whether or not a site's own cap differs from the roster's.
In those cases the last round can still train, and `model report` gives the evaluation's age: `ServerStepTest.evaluationCountsTheRoundThatAbsentSitesCanPayFor` is expected to fail.

**Tests.** `ServerStepTest.evaluationCountsTheRoundsThatOnlyMinSitesCanPayFor` and `NesterovOptimizerTest.evaluationOfFewerRecordsDoesNotReplaceOneOfTheSameWeights`.
