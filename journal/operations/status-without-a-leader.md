# `status` showed version 0 while the national group restarted

**Found by** a model tester, who ran `status` with 1 or 2 of 3 national replicas started.

**Symptom.** "latest version 0" and `"paused": false`, although version 60 was served and training was paused.

**Cause.** Without a leader, `FederationStatus` used the replica that had applied most. One at the start-up fence has applied nothing, and any other may lag.

**Fix.** Both figures come only from a leader, and are `null` otherwise. An unfinished recovery may still restore a pause, so it does not report `false`.

The same tester saw "Start every national replica" as the first action when all ran with expired certificates. The expiry is now the first problem. So is another protocol version, for which a second tester saw the same advice (`outdatedServersAreTheFirstProblem`).

**Tests.** `FederationStatusTest.latestVersionAndPauseAreUnknownWithoutANationalLeader` and `expiredCertificatesAreTheFirstProblem`.
