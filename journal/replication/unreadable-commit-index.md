# An unreadable `commit-index` stopped a replica's start

**Found by** a model tester, after every replica began to write that file. A read error ended the start, and the message did not name the file.

**Fix.** With peers, the file is only additional evidence, so an unreadable one counts as missing, like a damaged one. A group of one still stops, and names it.

**Test.** `CommitIndexFileTest`.

**A regression.** A model tester found that `backup` then ignored the unreadable file in a group of one replica too, and saved a log with a zeroed tail with exit status 0. It now applies the replica's own rule, and fails there.
`BackupFaultsTest.logOfASingleReplicaWithAnUnreadableCommitIndexIsNotSaved` shows it.
