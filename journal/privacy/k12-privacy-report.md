# K12: the privacy report described the policy, not the releases

Found by model testers. After a site had spent epsilon 3:

| Change | The report claimed |
| --- | --- |
| `epsilon = 1` | Epsilon 1 "for all training together" |
| A roster with fewer sites | Epsilon 9.03 against all other hospitals, where the releases had cost 13.66 |
| A fixed duration, and no trust in the trainer | Neither caveat |
| `unit = "hospital"`, with only assumed spend | The hospital's guarantee |

Every figure came from the present policy and roster, and the ledger did not store a release's terms.

Format 4 of the ledger stores each release's floor, and whether it used an own trainer or an automatic duration. `LifetimeSpend` adds the past releases at their own terms to the remaining budget at the
present ones. A spend in doubt counts at its maximum. The terms are not in the signed header, which is public.

Older, recovered and assumed releases have no terms, so they get the worst that are possible. That is the cost: after an upgrade and any roster change, the collusion figures assume any floor from 8 to all sites ever enrolled.
The true floors are in the published versions, but the report must work without a network.

Tests: `PrivacyReportTest`, and `SpendDoubtTest.format3LedgerKeepsItsReleasesAndRecordsTheTermsOfNewOnes`.
