# The search for a faulty site affects honest sites

**Open.** [The search's own seeded runs](faulty-site-search.md) showed three costs. `FaultSearchTest` expects a failure for each. No fix was built.

| Test | Result | Cause and options |
| --- | --- | --- |
| `barsNoHonestSiteInARegionOfEight` | All 8 sites are barred. | The 8-site rule lists them together or not at all, so no outcome distinguishes them. The other 7 could not take part alone either. |
| `threeFaultySitesCostNoMoreThanThreeSeparateSearches` | 50 refused rounds, against 3 times one site's limit of 15. Seeds 0 to 24 gave 27 to 56, and three exceeded 45. The test uses the first of those. | The floor lets few rounds omit all three. A covering design would bound the tail, but replaces the search's policy. |
| `transientFaultExcludesNobodyOnceEverySiteIsCleared` | Sites are still excluded after 30 rounds, although each has been in a saved one. The search ends after 72. | The outcomes are those of an intermittent fault. A limit of 48 was tried earlier, and such a fault then cost up to 17 paid rounds. An exclusion costs no budget. |
