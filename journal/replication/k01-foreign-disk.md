# A disk from another history of its group

**Found by** a model tester. After a national group was rebuilt from empty disks, one replica returned with its earlier disk and won an election. `latest` fell from 326 to 246, and its peers deleted the later files. A shorter old log passed as a prefix, and served an old `latest`. Regions had the same fault.

**Cause.** A rebuilt or restored group reuses terms and indexes, and Raft identifies an entry by those alone.

**Fix.** Ratis stores the leader's client id, which is random for each process, in every proposal. So the logs of all formats already give each term an identity that was agreed through the log. `LogHistory` keeps each term's first index and identity, and snapshots now carry it. Each entry also names a committed index, and each leader commits one entry at once.

A disk changes only while its replica is stopped, so the fence compares the histories (`HistoryCheck`). A foreign disk gets no mark, and so never votes, acknowledges, serves or deletes. Its term is not reported, and it counts as empty toward its peers' marks. Peers still read its files by hash. Running replicas define the history. If all start together, a majority does, unless the other disk was written later; otherwise all wait.

| Rejected | Why |
| --- | --- |
| One random id for each log | Two restores of one backup share it, and replicas that each make one at the upgrade split the group. |
| A new id at each recovery | Regions have no recovery, and a plain copy cannot tell that it needs one. |
| Terms from the clock | Safety would depend on the clock, and the old disk's snapshot would still be served. |
| Emptying the refused disk | It may have the last copy of a file. |

`verification/history.pml` found two faults in the first version. It added the replicas that had missed an election to those that had missed a commit, and refused a sound disk. It also admitted a foreign disk between an election and that leader's first proposal. Both are now cases of `HistoryCheckTest`.

**Cost.** Format 4: 16 bytes an entry, 24 bytes a term in a snapshot, and one more entry an election. A refused replica is down until its operator empties it.

**What remained** is in [a later entry](k01-unverifiable-disk.md): disks of formats 1 to 3, and a check during an election.

**Tests.** `ForeignDiskTest`, `HistoryCheckTest`.
