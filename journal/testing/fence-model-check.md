# Model-checking the start-up fence

## Problem

Ratis loses committed entries when a replica returns with an old disk. The planned fence asked all peers for their term and last
entry twice and took the highest answer. An earlier search had passed it for 3 and 5 replicas, but with at most 2 wiped disks, no
old disks and no progress property. A second way in, for 5 replicas with one down, had not been checked at all.

## What was wrong with the rule

**Two passes are not enough.** Asking why the second pass helps gave the answer that it survives one more disk loss during the
probe, which suggests that a third loss defeats it. With 5 replicas, and never more than 2 damaged at once:

1. Leader L appends an entry. X acknowledges it and loses its disk. X's first pass asks A, B and C, which have nothing.
2. C acknowledges, so L commits with X's forgotten acknowledgement. L loses its disk.
3. X asks L, which ends the first pass, and then A, B and L again. All are empty.
4. L catches up from C. C loses its disk. X asks C, and its mark is empty.
5. X, A and B elect a leader without the entry.

This schedule was written on paper; Spin then found a loss with 3 disk losses (`no-start-ids`, 220,949 states) and none with 2
(`fence-5-two-losses-no-start-ids`, 14.2 million states, empty disks), which agrees with the earlier search. A fixed number of
passes presumably only raises the number of losses needed. The fix costs 8 bytes: each answer carries a random start id, and the passes
repeat until two in a row agree. Every peer's process then ran through one common instant, and the answers bound the state at it.

**A mark's term can lock a replica out.** A candidate raises its term and dies; a restarted replica took that term as its mark and
rejects the live leader for ever, while the other three keep that leader elected (`no-mark-term-in-rejection`). The rejection now
carries the mark's term, which forces an election.

**A refresh must not raise the mark.** Found by reading the implementation against the model, not by Spin. It refreshed during
any leaderless moment. A replica that had run for days could adopt the old leader's uncommitted entry, and if that leader then
died, 2 live replicas of 3 could not elect anyone. Both marks are valid, so the lower one is kept.

**The second way in holds,** if the entry is appended after the start. With any committed entry instead, an entry is lost
(`second-way-with-old-entry`). The model accepts only an entry that its own leader committed; the alternative was not searched.

## Making 5 replicas searchable

One core of a shared, heavily loaded 32-core AMD EPYC; Spin 6.5.2, about 50,000 states a second at 5 replicas. All rows have 5
replicas, 2 terms, one entry a term, and symmetry reduction by sorting.

| Model | States | Result |
| --- | --- | --- |
| Each probe answer a step, old disks, 2 damaged, unlimited losses | over 14 million | stopped after 300 s |
| The same, at most 2 or 3 losses | over 31 and 36 million | stopped; the loss counter multiplies the states |
| Unlimited losses, 1 damaged, with the second way | 1.5 million | complete |
| Unlimited losses, 2 damaged, empty disks only | 3.9 million | complete |
| Probe as one step, old disks, 2 damaged | 0.6 million | complete |
| The same, with the second way | 0.9 million | complete |

The last two are exact only because of the start ids, so the default run also keeps the fourth row, which does not assume them.

The first depth-first search for the two-pass loss took 3.5 million states and 59 s. Limiting it to one failover and 3 losses
cut that to 0.2 million. Such limits are sound for a check that must find a violation.

## Wrong guesses

- Raft elections can livelock under any fairness that Spin offers, and sorting the replicas breaks per-process fairness. So progress
  is an assertion: from each state, one fault-free schedule must commit.
- The first such schedule reported a failure that was its own. A replica admitted by the second way can have a higher term on disk
  than the leader, and deposes it. The schedule now allows that second election.
- Without the fence, the first violation that Spin finds is two leaders in one term, after 28 states. That does not show a loss, so
  the negative checks forbid it (`ONLY_LOSS`) and require a committed entry to be replaced.

## One manifest for each round

The rule needed no change. With 5 honest holders and no approval quorum, two totals still cannot be interpolated, since each needs 3
honest answers, but honest holders do answer for two lists. The model therefore asserts the stronger property, that they answer for
one. The key holder erases its key at approval instead of at unmasking, because only the sum is needed afterwards.
