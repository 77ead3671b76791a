# K50: two copies of a site wasted its releases

A model tester ran a copied site directory beside the original. The site paid for 14 rounds and was listed in 9. The copy whose header came second declined, and a decline cancels the site's reserved release.

A process that sees its own signature on a release that it did not make, from a round that opened after its start, now logs that cause and disconnects until its restart. Only the loser sees such a header.
It does not act on `CONFLICTING_HEADER`, which any region could claim. The first round of the two can still be wasted.

Test: `SiteRoundTest.disconnectsOnceACopyOfTheSiteHasReleased`.

## The only running copy stayed disconnected

A model tester paused a site, ran and stopped a copy, and resumed the original, which then disconnected for good: a header shows that a copy ran, not that it still runs.
`Standby` now polls the spend record, and reconnects after two rounds' time without a new release. Reconnecting at once was rejected, since two live copies would waste every round again.
A pause of training looks like a stopped copy, so two live copies can waste one more round after it. The interval doubles with each disconnection to limit that.

Test: `SiteRoundTest.reconnectsOnceACopyOfTheSiteHasStopped`.

The first round stays open as `SiteRoundTest.onlyOneOfTwoCopiesPaysForTheirFirstRound`. A site must record its spend before its header leaves, and the reservation of that header is the first sign of a copy.
