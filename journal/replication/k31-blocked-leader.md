# K31: a blocked leader was never replaced

**Found by** a model tester. A leader whose writes hung logged `stepping down` 18 times and kept leading. One whose stderr blocked stopped its group while `status` said "Healthy".
An earlier model run had seen a cold leader lose 10 receipts to a deadlock of its virtual threads.

**Cause.** Raft heartbeats have platform threads, and continued. A blocked `write` keeps its carrier, and the transfer needed a virtual thread. Log lines were written on the thread that applies entries.
On JDK 25, threads that wait for a class also keep their carriers, while loading it needs a monitor that a virtual thread without a carrier is to take.

**Fix.**

- The transfer has a platform thread. Before it starts, the term gets an end 3 s ahead, after which no heartbeat leaves. That needs no thread, lock or disk.
- `WorkMonitor` times payload operations, the summary's file, the application of an entry and the save of a version. An overdue one fails the `WORK` step.
- `QueuedLogOutput` puts a bounded queue before a node's stderr.
- `CarrierWatchdog` adds carriers for 2 s when a virtual thread has not started in 2 s.

Rejected: a platform pool for all payload I/O, which leaves every other file operation on the carriers; and exiting, which would end replicas whose disk only stalls.

**Cost.** A failed transfer ends in an election. A killed node can lose its last log lines, and one with a blocked stderr loses those beyond 1 MiB. An idle server wakes every 2 s.

**Tests.** `BlockedCarriersTest`, `LeadershipTest.termEndsEvenIfItsTransferFails`, `FailingWorkTest.leaderThatCannotApplyAnEntryIsReplaced`, `QueuedLogOutputTest` and `CarrierWatchdogTest`.

**Open.** A leader whose disk hangs while one of its 2 peers is down stays the leader. Only one replica can then write, so no leader could commit, and no test can require progress.
