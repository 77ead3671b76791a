# An urgent roster stayed on a replica that had restarted with it

**Found by** a model tester, in the review of [an earlier fix](roster-installed-in-a-round.md).

**How it showed.** During a round, a revocation was published, and installed on a national follower that then restarted. `enrol install --now` on that follower exited with 0,
but no other replica had the roster 45 s later.

**Cause.** The peers had deferred the roster. The replica already used it, so it adopted nothing, and did not tell them to ask again before their next exchange, up to 2 minutes later.

**Fix.** `RosterWatcher` notifies the roster listeners once when the roster in use is urgent. A replica then passes it on, as after an adoption.

**Cost.** One more file lookup every 3 s.

**Test.** `RosterWatcherTest.rosterInUseIsAnnouncedOnceItIsUrgent`.
