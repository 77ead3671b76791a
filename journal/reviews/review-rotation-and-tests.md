# Review of the rotation, the release by segments, and changed tests

A model reviewer that wrote none of the code compared the proofs with the code, and read the test changes since af6766a8. It is no outside review.

## Privacy

No violation was found in steps 5 and 6 of the [patient unit's proof](../../docs/design/patient-unit-proof.md), in the overflow bound, or in the evaluation's record limit, which `PatientSum` clips in any case.
Each build draws a new seed, and each segment has its own counter range for noise, dither and mask. Under the hospital unit `Clipping` checks the whole rounded update in integers, whatever the trainer returns.
An own trainer's update is in an unlinked file, which is closed with its release. Its blocks are freed, not overwritten.

**The removed one-use guard.** `ReleaseSecrets` exists only within one `writePayload`, which requests each segment's noise once. Two updates share secrets only if both the entropy and the digest are equal.
The digest's key is drawn after training, so that takes a memory snapshot and a collision of probability under `(2 / 2^20)^5`. The build reads the update again and compares only each segment's norm, without the quotients. So it relies on the result not changing after the digest.

**One defect, of accuracy.** A site's value limit was rounded down. Among 1,399 classes of 50,000 with 2,160 rounds, a class of 50 had the limit 0, so the site paid and contributed nothing; a class of 150 lost 2.9%.
The limit is now rounded up, from the unit that the range already reserved for each site. `RotatedSumTest.smallClassAmongLargeOnesKeepsItsWeight` failed before.

**One wider assumption.** An unattended import now follows a later header that reorders the columns. The proof holds only because no patient's id is a column name, and no undeclared multiline cell contains such a line.
[Known issues](../../README.md#known-issues) has the second condition.

## Tests

| Change | Verdict |
| --- | --- |
| `SiteRecoveryTest` lost its check that the payload is deleted | Restored, after the round's end |
| `LargeSitesTest` lost the built-in trainer's site of a million patients | Restored |
| Two cases of `CommandTrainerTest` expected unrotated values, and failed | They now compare every rotated value. |
| `AuthorizationTest`: a regional replica reads another region's status | Only the leader, term, index, readiness and roster version. The threat model now states it. |
| `CalibrationForecastTest`, 48 sites instead of 36; `RiskCalibrationTest`, 6 rounds instead of 4 | They follow the new hospital step. Its last version at 48 sites is [less exactly calibrated](../models/hospital-ranges-and-gain.md). |
| `NewtonOptimizerTest.nearlySeparableTableIsNotUndertrained` | It asserts the slope, which was the known issue, instead of the error of the log-odds. |
| `EvaluationQueryTest` | The old case still allows no miss. Only the new case allows 10 in 100, for a 95% interval. |
| `SpendRecoveryTest` | An assumed spend may include rounds without a release. The lower bound is unchanged. |
| `ReplayDeterminismTest` | Only the unreleased Newton step has a new checksum. |
| `PatientSumTest` | Its deleted cases are in `RotatedSumTest`. The norm check of stored patient rounds lost its direct test. |
| The checker, the campaign and the regression history | Stricter: 2 s instead of 30 s, and every site in the last round. `FutilityCheck` skips a process that never got a receipt, since it has no clock offset. |
| `watermark.cpp` | It allows more behaviours. Its 11 default checks give the expected results. |

Not checked: steps 1 to 4 beyond their changes, timing by measurement, the vector kernels' arithmetic, the simulation's new oracle, and the new workloads.
