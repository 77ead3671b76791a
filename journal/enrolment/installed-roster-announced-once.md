# An installed roster was announced only once

**Found by** a CI run, in which `EnrolmentTest.recoversANationalGroupWithoutALeaderFromAnInstalledRoster` timed out.

**Symptom.** `national-1` restarted with an installed roster and became a follower. The leader kept the old roster for 2 minutes, so the replaced `national-0` could not join.
The key holders already had the new roster, and rounds were refused.

**Cause.** A replica announces its roster by asking its peers for theirs, and they then fetch it. The first announcement precedes the start of the replica's own server, so that fetch can fail.
Neither side repeated its step before the idle interval, once the group had a leader.

**Fix.** A national replica announces a roster every 5 s until it is committed. Starting the server first would have left the loss of any one call uncovered.

**Test.** `RosterAnnouncementTest.nationalFollowerAnnouncesAnInstalledRosterUntilItIsCommitted`.
