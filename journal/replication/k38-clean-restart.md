# A clean restart stalled a group with one replica down

**Found by** a model tester. With one of 3 national replicas down, another was restarted with SIGTERM. No version followed for 90 s, until the first returned.

**Cause.** A starting replica could not tell whether its disk was current, so it waited for every peer.

**Fix.** A replica that has caught up and stops cleanly leaves a random token in one peer's memory. After Ratis has closed, it writes that token to its disk, with a hash of the Raft files. Every later start reaches the holder, directly or through the leader, and the holder then discards the token. So a disk that presents it is current, and takes its mark from that peer alone. `verification/restart.pml` checks this. It fails if both peers hold one token, or if the leader does not forward a start.

**Rejected.** A token in the machine's tmpfs stays valid while the replica runs on another machine. A marker on the disk alone is part of every copy of that disk.

The first version passed in one process and failed as separate ones: Ratis deletes its lock file when the JVM exits, which changed the hash.

**Cost.** A stop waits for one peer's answer, for at most 2 s.

**What remains.** After a crash, nothing distinguishes the disk from an earlier snapshot of it, so that restart must still wait. Groups of other sizes use no tokens, since a start there need not reach the holder. Nor need a start with `--override-fence`.

**Test.** `CleanRestartTest`.
