# Simulating the state machines

## Problem

The aggregator's safety argument is that `GroupTransitions` refuses any command that a stale leader
could propose. Process-level fault tests seldom commit two particular proposals in the wrong order,
and cannot replay the run when they do.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| The log | One linearizable log, in which a deposed leader's proposal may commit at any later time | Ratis under a virtual clock: it owns its threads and timers |
| Cryptography | All real, on federations of 10 and 18 sites | Memoizing signatures and HPKE with a Java agent; not built, as the measured cost was acceptable |
| Fault mix | Each seed enables about two thirds of the faults, at random intensities | All faults in every seed, where we expected message loss to keep rounds from reaching their later steps; not measured |
| Progress | A saved round with every site that has budget | Any saved round, the first version: a region of 10 would hide two sites that are locked out |

Identity keys come from the real provisioner, so hashes differ between processes. No decision or trace
line uses a hash, and a test compares the traces of two separately provisioned federations.

With `-Dtest=SimulationTest` (full command in `simulation/README.md`) on 32 cores of an AMD EPYC, at a
load average over 100 from other work, 2,048 schedules took 131 s. The whole Maven run took 26
core-minutes, so a schedule costs at most 0.75 core-seconds. They saved 5,780 versions, through 10,474
leader changes, 8,045 site crashes, 2,299 lost or rolled-back ledgers and 887 attempts at a second manifest.

## Found

1. **A region could be refused as too small while 8 sites held receipts** (P6; 2 of the first 128
   seeds). With 7 accepted and the other sites apparently silent, the policy proposes the refusal. An
   acceptance in flight commits first, and the refusal was applied unchecked. Seed 98 needed no failover,
   only an early timer. It was first suspected from reading the code. `GroupTransitions.refuse` now recounts.
2. **"Training has finished" with one exhausted site** (14 rounds in 2,048 schedules). If every region
   failed for another cause, `NationalPolicy` saw no check-ins and one exhausted site, and refused with
   `BUDGET_EXHAUSTED`. No rule caught it; it showed in the counts of refusal reasons. The policy now
   finishes only when the sites that can still pay are under the floor.

From reading the I/O code, and left as they are:

3. One lying key holder can bar honest sites, by reporting all but one of a region's shares as
   unopenable. Requiring three reports would instead let faulty sites refuse every round without being barred.
4. `Intake.accept` holds a verification permit while it relays shares, for up to 20 s if three holders
   are slow. The permit is what bounds the share bundles in memory.
5. A region's `recent_rounds` can be wrong in both directions. A sealed round that is superseded counts
   as delivered even if the national tier never accepted it. If the receipt is lost and the next round has
   opened, a summary that is in the version counts as `ROUND_CLOSED`. Only the status is affected.

## Does the oracle see bugs?

All 14 committed mutations are detected by seed 18. Skipping adoption alone breaks no total, because the
region's stale-total guard refuses the header; and skipping that guard needs a check-in reply that hides
the header. Hence the separate rule `P4_ADOPTION` and the fault `HIDE_HIGHEST_HEADER`.

Seven edits to the product's own source were also run once each:

| Edit | First failing seed | Rule |
| --- | --- | --- |
| The site never adopts | 0 | `P4_ADOPTION` |
| A second spec is allowed | 2 | `MONOTONIC_ROUNDS` |
| No stale-total guard | 3 | `P4_TOTAL` |
| Holders skip the floor | 7 | `P3_MINIMUM_SUM` |
| Acceptance after the round has closed | 16 | `P6_RECEIPT` |
| Holders count signatures, not signers | 28 | `P3_ONE_MANIFEST` |
| No conflicting-header guard | none in 76 | |

The likely cause of the last is that a second header for one round also has a stale total, so the other
guard refuses it. `GroupTransitionsTest.secondHeaderForOneRoundIsRefused` covers that guard.
