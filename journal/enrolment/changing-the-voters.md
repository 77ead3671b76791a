# A group grows and shrinks through a roster

**Problem.** A group's replica ids were fixed. Raft's joint consensus changes them safely only if disks remember, and here any disk may be old, with an old roster and old voters. [replication.md](../../docs/design/replication.md#changing-the-voters) has the rules.

## Options

They were compared by reading Ratis and this code; only the last was built.

| Option | Why not |
| --- | --- |
| Restart the group with the new ids, under a new epoch of the watermark store | A majority of 3 and one of 5 can be disjoint, so commits after the watermark would be dropped without any disk fault, and their replicas refused. Ratis would also take the old voters from each replayed term. |
| One joint change from 3 to 5 | Two old disks are then a majority that shares no replica with the new one (`membership-one-step`). |
| Remove replicas while the roster is only published | For a whole round, 3 of 5 signatures would have to come from the 3 that still derive versions. |
| Ratis's listeners for the catch-up | A new replica replays entries that do not list it in any case. |
| One replica in each step, at the roster's activation | Chosen. Between two such sets, a majority of the even one is a majority of both, so every count needs only one set. |

A removed replica loses its TLS connections with the roster, as before. That needs no exception in the trust rules, and costs the fault tolerance of a shrinking group for about a second.

## What the model and the tests found

`verification/membership.cpp` was written after the code. It finds no violation in 4.4 million states for a growth with 2 rollbacks, 1.7 million in the directed search, and 10.9 million for a shrink with one rollback.
Three entries without direction did not finish in 200 s.

- **A step could begin before one old replica had the roster.** With the other two rolled back, all three agreed on the old roster and dropped an entry that the new replica had. The first model hid that, since its new replicas started behind the fence. Every step now asks for the same ids.
- **Ratis rejects a candidate that the voter's own log does not list.** After a growth, a shrink and one old disk, nobody could be elected: 2 of the 6 random fault tests hung. Such a vote is now granted outside Ratis, for a longer log only. The model has one change, and does not show it.

From reading Ratis 3.3.1:

- It shuts down a candidate outside its configuration, and refuses votes after a start there. A new replica is in that position while it catches up.
- It attaches its latest configuration to a snapshot. If that has a later index, the next append removes it, and the follower returns to voters from before the snapshot. Waiting until the entry is applied would deadlock a leader that needs this follower, so the index is lowered instead.
- It admits a new replica only after a flag that its own appenders set. Ours sets it once the payloads are spread.

The versions needed no change: signatures were already collected again for each roster. Clients did: `GroupClient` took any change of ids for a recreated region.
