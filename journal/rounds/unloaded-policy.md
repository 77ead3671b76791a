# The report stated a cap that the running site did not keep

A model tester lowered `epsilon` in a running site's `policy.toml`. `privacy report` stated the new cap, and the site spent past it, because it reads the file only at its start.

The site now declines, for free, while the file is invalid or stricter than its loaded policy. Loading the file at once was rejected: a half-finished edit could raise the cap, and a new
`training_duration` needs a trial. The cost is that a site stays out of training until the restart that was always documented.

Test: `SiteRoundTest.declinesOnlyWhileThePolicyFileIsStricterThanAtTheStart`.
