# The search for a faulty site affects honest sites

[The search's own seeded runs](faulty-site-search.md), by a model developer, showed three costs. The third is [fixed](#a-transient-fault). `FaultSearchTest` expects a failure for the other two.

| Test | Result | Cause and options |
| --- | --- | --- |
| `barsNoHonestSiteInARegionOfEight` | All 8 sites are barred. | The 8-site rule lists them together or not at all, so no outcome distinguishes them. The other 7 could not take part alone either. |
| `threeFaultySitesCostNoMoreThanThreeSeparateSearches` | 50 refused rounds, against 3 times one site's limit of 15. Seeds 0 to 24 gave 27 to 56, and three exceeded 45. The test uses the first of those. | The floor lets few rounds omit all three. A covering design would bound the tail, but replaces the search's policy. |
| `transientFaultExcludesNobodyOnceEverySiteIsCleared` | Sites are still excluded after 30 rounds, although each has been in a saved one. The search ends after 72. | The outcomes are those of an intermittent fault. A limit of 48 was tried earlier, and such a fault then cost up to 17 paid rounds. An exclusion costs no budget. |

## Attempts

Each variant of `FaultSearchPolicy` ran on 100 seeds of the test's 1,400 sites.

| Three faulty sites | Refused rounds: mean, most | Seeds above 45 |
| --- | --- | --- |
| Unchanged | 33.5, 56 | 6 |
| A round tests half of the suspects | 45.9, 98 | 43 |
| A fifth | 30.5, 66 | 8 |
| Uniform exclusions until the first saved round | 35.8, 63 | 15 |

No variant shortens the tail: under the floor, a round omits all three with a probability of about 7%. The tested fraction is also part of a transition, so a change would make the replicas of a mixed group disagree.

| After a single failure, exclusions stop | Refused rounds for one site that fails in 30% of its rounds: mean, most | In 10% |
| --- | --- | --- |
| After 72 saved rounds, as in 0.4.0 | 9.3, 10 | 13.1, 31 |
| After 28, once every site is cleared | 9.3, 10 | 13.4, 30 |
| Once every site is cleared | 9.7, 11 | 14.5, 37 |

Both pass the condition of the transient fault's test. A failure in a round without exclusions narrows nothing, so both were rejected at first.

The region of 8 has no fix: a list has all 8 of its sites or none, so every outcome is the same whichever of them is faulty.

## A transient fault

The exclusions are not free: the sites that remain pay in full for a total with half the signal. So the limit of 28 was adopted, after a larger comparison on 400 seeds. It is in the leader's policy, and no transition changed.

| 1,400 sites | Exclusions for 72 rounds | For 28 |
| --- | --- | --- |
| Sites excluded after one transient failure, summed over the rounds | 50,400 | 19,600 |
| Refused rounds for one site that fails in 30% of its rounds, with 10% dropouts: mean, most | 9.4, 11 | 9.4, 11 |
| In 10% | 13.2, 34 | 13.8, 35 |
| In 3%, within 1,000 rounds | 15.7, 22 | 16.8, 24 |

No run barred an honest site. So a rarely failing site costs up to one more paid round, and a transient failure 44 fewer rounds of half the sites. The search stays open until round 72, so a second failure still narrows it.
`transientFaultExcludesNobodyInTheRoundAfterTheLastSiteIsCleared` is expected to fail, and shows the exclusions that remain.
