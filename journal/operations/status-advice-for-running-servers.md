# `status` told the operator to start running servers

**Found by** a model tester, as leads. Both were reproduced on 0.4.1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With an expired operator certificate: "no round can run. Start every national replica", while versions were being served. | The problems treated every failed call as a stopped server. | Servers in the state `unknown` are one problem, with the first cause. A group with a majority of them is not reported as down. |
| A recovery waited for a replica with read errors, and said "start them". | The advice assumed that a possible holder of a file is down. | It covers a running node's disks and network too. |

**Tests.** `FederationStatusTest.serversThatRejectTheOperatorAreNotReportedAsStopped`, and an assertion in `IncompleteBackupTest`.

**Not a bug.** With 3 key holders down, `status` prints a critical problem and exits with 0. The manual lists the three conditions of exit status 1, and scripts may rely on that list. It now also says how to alert on the others.
