# Two pending rosters were judged one at a time

Rosters that are published during one round take effect together, but each was checked only against its predecessor. A model tester found two faults.

| Steps | Result | Fix |
| --- | --- | --- |
| Rekey a site, then revoke it | The revocation named only the new key. The site paid with its old one 19 s after "is in force", and was listed. | The active roster also refuses its own key of every member that a later roster revokes. |
| Replace two key holders, then two more | Four empty holders could never catch up from three, and `latest` stayed 503. | `roster publish` refuses a change of the holders until 5 that stay are in the active roster and have their data. |

The second check costs such a publication one status probe. Tests: `RosterActivationTest.revocationEndsTheKeyInUseAlthoughAPendingRosterReplacesIt` and `pendingRostersTogetherReplaceAtMostTwoKeyHolders`.
