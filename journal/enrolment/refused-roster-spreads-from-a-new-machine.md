# A new national machine spread a roster that was refused

**Found by** a model tester. 0.4.0 and 0.4.1 have it.

**Symptom.** `roster publish` refused a roster that was signed from a discarded draft, since it undid a revocation. The tester installed it on a replacement machine anyway. The group adopted and served it.

**Cause.** A running node required only compatibility of a peer's roster, so that one which holds a discarded draft could rejoin. It could not tell which of the two was the draft.
An empty machine has no earlier roster against which `enrol install` could check.

**Fix.** A roster travels with the sender's word on whether the national group has committed it. Only then may it replace a roster from which it does not descend.
National replicas know that from their log. Other nodes learn it from each reply, also one without a file, so a region that started with the published roster can still correct its sites.

The same mistake was in two other places:

| Place | Now |
| --- | --- |
| A national leader committed any higher roster that it had started with. | A replica whose roster conflicts with its log returns to the active one. |
| A replica accepted or deferred a sibling of the pending roster. | It compares with the last committed roster too. |

**Rejected.** Replacing a roster of the same or a higher version on a peer's word: one dishonest aggregator with a signed draft could then undo any revocation.

**Undone.** A restart kept the adopted roster unless the configured file descended from it. A second model tester showed that this brought a replaced draft back, and stranded the node.
So a file that is copied by hand, without the checks of `enrol install`, still counts at start-up.

The same tester restored a backup from before a conflicting roster that 0.4.1 had committed. So a replica discards its roster only once it has caught up, and only if it has the active roster's keys.
A recovery counts the roster of a region's chain as published.

**Cost.** A node with a draft rejoins only through a server of 0.4.2. An urgent roster that conflicts with a pending one [must be signed again](urgent-roster-conflicts-with-the-pending-one.md).

**Open.** The word is not signed, and a node that has not seen the published roster has nothing to compare with. `RosterChangesTest.replicaCannotDeliverAnUnpublishedRoster` stays expected to fail.
A model tester reached this without a dishonest node, by starting the new machine while the published roster was pending: see [that fix](refused-roster-spreads-while-one-is-pending.md).

A national replica keeps a draft that rotated the root key. `RosterUpdates.recordLastRoster` verifies its log's roster against that draft, which has replaced the signing key.
`DiscardedDraftTest.nationalReplicaDiscardsADraftThatRotatedTheRootKey` is expected to fail.

A model developer examined that again, and built no fix, since each would weaken the rotation. In both of these histories, a replica starts with a rotation as roster 2, and finds another roster 2 under the old key in its log:

1. The rotation is a discarded draft, and the log's roster is the published one.
2. The rotation is genuine. A thief of the old key signed the log's roster, and a dishonest leader sent it to a replica whose disk was emptied or rolled back.

The replica has the same inputs in both. Discarding the rotation in the second breaks the promise that whoever has seen it refuses the old key, and gives the thief a second national replica.
Keeping it in the first costs one replica until its administrator installs the published roster. `--now` does not separate them, since a routine rotation is installed without it.
The replica now gives such a roster only to its peers once it has read its log, and `enrol install` refuses it if the replica saw the published one pending.

**Tests.** `DiscardedDraftTest`.
