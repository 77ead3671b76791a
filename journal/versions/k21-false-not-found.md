# A region answered 404 for a saved version

**Found by** model testers. After a national leader was cut off, and during a recovery from a backup, regions answered 404 for a served version's files, and described it without its manifest.

**Cause.** A national replica answered `NOT_FOUND` for any file that its own applied state lacked. A deposed leader's state is old, and a restored one's incomplete. Regions take that answer for a loss.
A national replica's own read API shares the check.

**Fix.** Before it denies a file, a national replica reads linearizably in a confirmed term, as it already did for a version's number. Both use `LocalReplica.readConfirmed`.
Fixing the client's idea of the leader would not have covered the recovery.

**Cost.** Only a request for an unknown file waits for the group. The files of a lost version answer 503 while the group has no confirmed leader.

**Test.** `ServedFilesTest.regionReportsNoLossWhileTheNationalGroupRecovers`.
