# K49: wrong reports and messages

**Found by** model reviewers and the simulation, before 0.3.0. Model testers saw the last two.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A region's `recent_rounds` had a superseded round as delivered, or an included one as `ROUND_CLOSED`. | A sealed region may never learn the outcome. | `status` takes it from the national result. A regional round has a `version` only if that version includes it. | `ProblemsTest.nationalResultDecidesWhetherASealedRoundWasDelivered` |
| A region with over 1 MiB of status was unreachable on the dashboard. | Its reply had every refusal of 32 rounds. | The dashboard gets each site's newest refusal, truncated, and the limit grows by 2 KiB a site. The operator still gets all. | `DetailsReportTest` |
| `model get` said "calibration was not measured" of a version with an evaluation. | The label describes the training, and ignores evaluations. | The warning says that training does not ensure calibration. | `RiskCalibrationTest` |
| A missed 0.2.0 site never logged `PROTOCOL_MISMATCH`. | That release logs only an outage's first failure. | None can reach a released program. 028899c2 corrected 0.3.0. | `GroupClientTest.namesTheRefusalOfUpgradedReplicasInsteadOfTheEarlierFailure` |
| "version -1 is not served yet" | The chain was still empty. | It names version 0. | `RoundHistoryTest.firstStartAwaitsVersionZero` |
| `model approve` said "The next round trains from it". | It shared the message of `model publish`. | It names the approval. | `PatientUnitTest` |

**Rejected.** Only raising the limit: all replies are in a national replica's heap at once. Refusing a superseded round in the region's log is wrong whenever only the receipt was lost.

**Cost.** None.
