# National ingress: a range for each replica

Evaluated on paper, and **not built**. [Combined summaries](combined-summaries.md) solve the problem instead.

## Problem

Every national replica receives every summary, because it endorses only a total that it added itself ([derived-versions.md](../versions/derived-versions.md)). At 110,000,000 values of 14 bits, a summary has 192 MB.
50 regions send each replica 9.6 GB: 77 s at 1 Gbit/s, and 7.7 s at 10. Each region sends 5 copies, 0.96 GB. The additions are no limit: they overlap the arrivals. At 4,000,000 values, 50 summaries take 2.8 s at 1 Gbit/s.

## Options

Times are bytes over 1 Gbit/s, for 5 replicas, after the seal.

| Option | Bytes into a replica | Time | Verdict |
| --- | --- | --- | --- |
| Today | 9.6 GB | 77 s | |
| Send to a majority only | 9.6 GB | 77 s | Each endorser still needs all. |
| Each summary goes to one replica, which sends its partial sum | 1.9 + 0.8 GB | 22 s | The same proof as for ranges, but 5 times their exchange |
| A range for each replica | 1.9 + 0.15 GB | 17 s | The best, below |
| A range for each pair of replicas, which must agree | 3.8 + 0.15 GB | 32 s | No new cryptography, and stops one forger, but not the two that 5 replicas stop today. A dispute needs the whole range from the regions again. |
| Regions add each other's summaries, 7 at a time | 1.5 GB | 11 + 12 s, less if pipelined | Costs no integrity, since any regional replica can already shift the total. But an adder's failure now loses 7 regions, and the blame for a wrong sum needs a search. |

## The design with ranges

1. At its seal, a region sends range `i` of its summary to replica `i`, and keeps the summary until the national tier ends the round. The assignment is part of the round's state, and has a number.
2. Replica `i` keeps each region's range, adds them, and reports which regions it has. The leader proposes the set `S` of regions that all have.
3. The replicas exchange their sums over `S`. Each computes the Merkle root `R` of the whole masked total.
4. The leader sends `(spec, S, R)` to the regions of `S`. Each signs that tuple with its summary's fingerprint under coefficients expanded from the tuple's hash.
5. Each replica requires that `R` is its own root, that every region of `S` signed, and that the fingerprints add up to its total's. Only then is the manifest committed, with `R`, and approvals requested.
6. If a region does not answer, the leader drops it from `S`. Each replica subtracts its range, and steps 3 to 5 repeat.

**Soundness.** A forger must fix its error before it knows the coefficients, and can try offline. A form of the product kind misses a fixed error with probability under `2/q`, so 128 bits take 11 forms at `q` near 2^13.5, and 5 near 2^31.
The sites' forms cannot serve: they are known from the spec on. Two replicas with different totals have different roots, so at most one root gets a majority's endorsements. Signed fingerprints under many roots reveal more linear forms of a masked
summary, which the national tier sees whole today. A mismatch does not name the forger: the fallback is today's path, for that round.

**Cost.** One more round trip to every region, a commit, a hash of the total (0.2 s), and 11 forms over each summary, at about 0.25 ns a value each. At 4,000,000 values that adds about 80 ms, and saves 2.2 s at 1 Gbit/s, but only 0.2 s at 10.

## Why it is not built

| Today | With ranges |
| --- | --- |
| A summary is accepted once a majority has fsynced it, so a national failover needs no region. | Each byte is on one replica. The loss of *any* replica, not only the leader, needs a new assignment, and every region sends again: 4 to 15 s. |
| A region that dies after its receipt is included. | It is included only if it answers step 4. Its sites hold receipts, so P6 needs a standby that can compute the fingerprint, from all payloads again. |
| A restarted replica derives a pending version from stored summaries. | It needs the total and the signed fingerprints as new pending files. |
| A replica that is down costs nothing. | It must be known to be down before the assignment, and a slow one delays every round. |

These change the acceptance, the receipts and the adoption of a region at once, and each needs a model check. Half of it would be a path on which one replica can forge, or a second data path.
Until then, give the national machines 10 Gbit/s for large models.
