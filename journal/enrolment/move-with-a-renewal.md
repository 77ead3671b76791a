# One roster could not both move and renew a site

**Found by** a model tester, who combined `--replace` and `--move`, as the manual allows.

**Cause.** The move is applied first, and the site's request still names the region that it leaves. That looked like a second move.

**Fix.** A request that names the site's region in the previous roster takes the draft's region. One that names a third region is still refused.

The tester also saw no message when a revocation left too few sites or key holders. Refusing it would keep stolen keys valid, so `roster sign` now says what stops.

**Tests.** `EnrolmentInputTest.oneRosterMovesAndRenewsASite` and `signingNamesARevocationThatStopsRounds`.
