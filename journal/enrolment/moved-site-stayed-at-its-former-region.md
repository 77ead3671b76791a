# A moved site stayed at its former region

**Found by** CI, in one run of `SpendRecoveryTest.intactLedgerAssumesNothingWhenSiteMovesAfterNationalRestore`. The moved site was connected to neither region, and the round awaited it until the deadline. The national restore played no part.

**Cause.** A site learns of a roster from a replica's status or from a view. It found its former region's leader under roster 1, and subscribed just after that leader had adopted roster 2. The former region is a standby of the new one, so it refused with the retryable `ROUND_NOT_READY`. A refusal has no roster version, and a known leader is not probed, so the site retried until a restart or the next election.

Reading the code showed a second order with the same effect. The former region admitted the subscription under roster 1, and opened the stream under roster 2, so it never ended it. The site fetched roster 2, but kept the stream for up to an hour, because only another call would have closed the obsolete client.

**Fix.** A subscription that is refused with `ROUND_NOT_READY` or `UNAUTHORIZED` starts an exchange of rosters with that leader. A view from an obsolete client closes that client.

**Test.** `MovedSiteTest` forces each order. Both cases timed out without the fix, the first with the same counts of connected sites as in CI.

**Cost.** One small call for each such refusal of a subscription.
