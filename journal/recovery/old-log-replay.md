# Replaying the logs of earlier formats

## Problem

A replica opens its data by replaying its Raft log, so every command that a release ever wrote had to stay in the live state machine, with branches on the
format in 8 classes. Three redesigns were about to delete commands that those logs hold.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep the old commands in the aggregator | Nothing could be deleted. |
| Require a snapshot by the old release before the upgrade | Old backups and crashed replicas have no such snapshot. |
| Convert each data directory offline | A replica does not know which of its last entries are committed, so replicas could convert different states. |
| **Freeze the old transitions in `migration`** | Raft still decides what is committed. The first entry of format 5 ends the old replay at the same index in every replica. |

The frozen package is the code that was reachable from the old `apply`, about 2,100 lines, with its own copy of the messages. It is a deliberate copy: sharing a class would let a later
change alter what an old log means. Until the first new entry, a snapshot keeps the old format, because more old entries may follow it.
