# The national leader kept the site ids of every roster

A model's code review found that key holders kept every roster in their heap. They now move rosters to their archive together with the records. Reading the replicas for the same mistake found `SpendRegistry`: once a round had been missed, it cached a set of all site ids for each committed roster. 1,000 rosters of 6,000 sites would take about 400 MB.

**Fix.** Its only question is the highest allowance under which a site was listed up to some version. `SiteAllowances` stores just the versions that raised it.

**Remaining.** A process still reads each roster once, at its first such question, and the replicated state has a reference and a certificate for each.

**Test.** `SiteAllowancesTest`.
