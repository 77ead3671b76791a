# A new national machine that starts too early stops training

**Found by** a model tester, who started a replacement before `roster publish`, against the manual's order. It is open.

**Symptom.** The key holders adopted the new roster, and refused the leader's rounds. Nothing was paid. `status` showed only a replica that was down, and `roster publish` repaired it.

**Cause.** Every national replica gives its roster to the key holders, even one that waits at the fence. Its peers dial its old address, and fetch no roster from a key holder.

**A fix** would send the holders only a committed or urgent roster. A group whose certificates have all expired relies on the present behaviour, so that needs its own tests. It was not tried.

**Test.** `RosterAnnouncementTest.keyHoldersKeepTheLeadersRosterWhileItCannotFetchAnother` is expected to fail.
