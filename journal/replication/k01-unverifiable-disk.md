# A disk from before a restore could still pass as a member

**Found by** a model tester, and by a model's review of the [history check](k01-foreign-disk.md). Such a disk joined, the leader replaced its last entries, and it then deleted the files that only it had.

| Case | Cause | Fix |
| --- | --- | --- |
| A disk of formats 1 to 3 continues a term that the group has ended, or ends before every term that the group knows | Those formats record no commit, and their snapshots no history. | It is refused unless one of the newest logs shows its last proposal. |
| A disk of format 4 has one commit after the backup | An entry names only the commits before it, so the last one looked uncommitted. | Every replica writes `commit-index`, and reports it at its next start. |
| A disk ends in the first entry of a term whose election is under way | The peers had the term, but no entry to compare. The disk's different prefix then matched by term and index. | A replica answers no probe from its candidacy until its first entry, and a probe repeats if a term rises between its passes. |

The first refusal can hit a disk of the group's own history, so it must not weaken the fence. Unlike a foreign disk, this one still counts toward its peers' marks: to `fence.pml` it is a replica that stays fenced.
It applies only after the other rules, so a foreign disk with a higher term cannot cause it.

`history.pml` now separates an election from its first append, and requires equal entries to follow equal prefixes. Without the wait it finds the third case (`no-election-wait`). It also has the stored commit index.

| Rejected | Why |
| --- | --- |
| Admit the old disk, and keep its unused files | The operator would not learn of it, and nothing would ever release the files. |
| Treat every old proposal as committed | That is a symmetric conflict. After an ordinary failover it could refuse the disk with the newer log. |
| Let the starting replica wait for a running peer's entry of that term | If it won that election itself and crashed, no such entry comes. |
| Fsync `commit-index` with peers | A second fsync for each commit. A lost write only hides the last commits again. |

**Cost.** One unsynced 16-byte write for each commit. A start can wait up to 2 s for a peer's election.
An upgrade from 0.3.0 or earlier refuses a replica that was down since it lost its leadership with an uncommitted entry, or that missed an election and over 512 entries. Its operator must empty it.
`HistoryCheckTest` listed the second kind as accepted. That row now expects the refusal, since a disk from before a rebuild gives the same reports.

**What remains.** A disk that never learned of the commit of its extra entries is, bit for bit, one with uncommitted entries. Refusing it would need an operator after ordinary failovers.
A disk that 0.4.0 wrote has no `commit-index`, so this includes its last commit. It [keeps the files](../recovery/files-deleted-during-a-recovery.md) of every version that the group has or recovers.

| Case | Why no rule on the reports is right |
| --- | --- |
| A format-3 disk ends in entry 10 of term 1, and the group's term 2 begins at 10 | After a failover, that entry was never committed. After a restore under 0.3.0 from a backup that ends at 9, it was served. `HistoryCheckTest` gives both the same reports, in `deposedLeaderOfFormat3WithAnUncommittedEntryIsAccepted` and in the second row of `unverifiableDiskIsRefusedAndStillRaisesMarks`. A wrong refusal costs a rebuild of one replica, and a wrong admission a served entry. |
| The same with a disk of 0.4.0, or one that missed the last commit | A restore leaves no trace in the Raft log, so again the reports are equal. Here the disk is admitted, since every failover can produce it. |

Marking the first term after a restore in the log would separate the second case, for restores from now on. It needs a new entry type, which stops a replica of 0.4.0, and was not built.
It would not have saved the files either: a follower stores them before it has the entry, and its log is then a prefix of the group's.

**Tests.** `HistoryCheckTest.format3DiskFromBeforeARestoreIsRefused` and `unverifiableDiskIsRefusedAndStillRaisesMarks`, `ForeignDiskTest.diskWithOneCommitAfterBackupIsRefused`,
`ForcedElectionTest.foreignDiskIsNotAdmittedDuringElectionOfItsLastTerm`, `FenceTest.probeRepeatsAfterElectionBetweenTwoAnswers`.

`ForeignDiskTest.diskWithoutACommitIndexAndOneCommitAfterBackupIsRefused` is expected to fail, and shows the case of 0.4.0.

`HistoryCheckTest.deposedLeaderOfFormat3WithAnUncommittedEntryIsAccepted` is expected to fail, and shows the cost. A model tester confirmed it on the data of 0.1.0 and 0.3.0.
