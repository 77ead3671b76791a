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

If the last round is paid for and then refused, no budget remains to repeat it. The report then says how many rounds old it is.

Evaluating in both of the last two rounds was built, and passes `finalModelIsEvaluatedAlthoughTheLastPaidRoundIsRefused`. It was not kept. It changes the bytes of a plan without any refusal, so it
needs mechanism 5, which sites of 0.4.0 check in for and then decline, and which their `audit` refuses. It also costs every plan a gradient round, and two refused rounds defeat it.
The leader cannot choose the evaluation instead: while the base version has a training copy, the step ignores the sites' scores. The bug stays open.

`EvaluationQueryTest.subgroupHasOnlyItsOwnValue` and `aucIntervalCoversAtAnyCalibrationSlope`, and `NesterovOptimizerTest.finalModelIsEvaluatedUnderEveryPlanAndApproval` show the three.
`mechanism3KeepsItsEvaluationAndSchedule` compares a hash with that of release 0.3.0.
