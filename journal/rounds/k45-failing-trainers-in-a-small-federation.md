# Failing trainers spend a small federation's budget

**Open.** [The failure count's simulation](failure-count.md) showed it. Under the hospital unit, with 8 sites whose trainers all fail, epsilon 3 and 100 rounds, none of 100 seeded runs paused within half of the budget.
`TrainerFailuresTest.smallFederationPausesWithinHalfOfItsBudgetInMostRuns` expects that failure.

The noise that hides one hospital also hides its failure. A whole budget gives 2.3 standard deviations at 8 sites, and a false alarm rate of 1e-4 needs 3.7, so no test on this count can fix it.
Half of the budget gives 1.6. By the Neyman-Pearson lemma, the best test at that false alarm rate then pauses 2% of such runs, and one that pauses half of them also pauses 5% of the healthy ones.
A report without noise, or a free decline, would disclose a failure that a crafted model can make depend on one patient. Each site's own alert fires in the first such round.
