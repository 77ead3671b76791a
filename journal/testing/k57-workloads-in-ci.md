# K57: workloads that CI did not run

**Found by** a model that compared the committed workloads with the tests.

`rolling-wipes` is the only one whose processes lose their disks after Raft snapshots in both tiers. `.ci/run` now runs it, and gives its history to the second checker too.
As a JUnit test it passed in 288 s, but the tests of `bench` run in turn, and the whole run passed 30 minutes. It now overlaps the installation of the tools.
It does not overlap the Java tests, since `bench` reserves no ports.

`leader-recovery`, `workloads/review/` and the outage campaign still run only by hand, for lack of time in CI. The four skipped tests of long histories are measurements.
