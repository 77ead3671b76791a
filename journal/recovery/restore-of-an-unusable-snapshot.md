# `restore` accepted snapshots that could not work

**Found by** a model tester who followed the recovery guide.

**How it showed.** `restore` exited with 0, and the group never served: once with a snapshot of a pilot federation of the same name, and once with one from before two of three replicas were replaced.

**Cause.** A backup directory is identified only by the node's id and the federation's name. Nothing compared a log's voters with the roster, and the empty replicas cannot be elected while the restored one has a longer log.

**Fix.** A snapshot whose stored roster has another root key, or conflicts with the node's, is foreign. `restore` skips or refuses it, and `backup` refuses the directory. A site's ledger gets the check of the site's start. A replica's snapshot is refused unless the roster still lists that replica and a majority of the snapshot's voters.

Refusing every difference of the voters was rejected, since a group with one exchanged replica recovers, as the test shows. An emptied node has only its installed roster, which may be the first one, so `restore` also asks the key holders and the national replicas.

**Cost.** Up to 10 s if a server is silent. If none answers, only the installed roster is compared.

**Test.** `OutdatedBackupTest`.
