# The privacy report ignored other tasks

A model tester saw "the site declines every round" in `privacy report` and `ledger`, and then three paid queries. The forecast divided the rest of the cap by the cost of one round of `main`. With task rules, it now says who can spend that rest. Reading the other sentences showed more: the table of resources covers only `main`, a prefix does not limit the number of tasks, a conflict of allowances declines only rounds of that cost, and spend of unknown terms may be that of a task's own trainer. Test: `PrivacyReportTest.budgetThatOnlyOtherTasksCanSpendIsNotExhausted`.
