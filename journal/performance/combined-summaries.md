# Regions add each other's summaries

## Problem

Every national replica received every summary. The cluster's national machines took in about 170 MB/s each, and the histories of [those runs](cluster-runs.md) show a queue at that rate.

| Workload | Bytes into each replica | Limit at 170 MB/s | Measured |
| --- | --- | --- | --- |
| `transformer.json` | 50 × 220 MB | 65 s | 65 s from the last seal to the last acceptance, in round 1 |
| `all-hospitals.json` | 300 × 8.2 MB | 14.5 s | 7.4 to 12.4 s from a reservation to its acceptance, in the median |
| `main.json` at `c4378933` | 36 × 8.2 MB | 1.7 s | 0.9 to 1.8 s for the same |

So the path was at its limit, and only fewer bytes could help. Whether the network's tunnel or the disk sets that rate is still not known.

## Options

Times are for `transformer.json` at 170 MB/s on every machine. Only the last was built.

| Option | Time | Verdict |
| --- | --- | --- |
| No fsync or majority for summaries | 65 s, if the network is the limit | A replica must add every summary itself before it signs, so no byte is saved. |
| Upload to a majority only | 65 s | The same bytes at each of those. |
| Send a partial sum before the stragglers finish | 65 s | The rest is another whole vector, and the difference has fewer than 8 sites. |
| [A range for each replica](national-ingress.md) | 14 s | Changes acceptance, receipts and standbys, and needs a new proof against a forging replica. Its gain stops at the number of replicas. |
| Ranges, with a secret fingerprint seed for each replica | 14 s | Needs no challenge after the commit. Each byte is still on one disk. |
| A fixed tree of 7 regions | About 20 s | The last region of every round waits for two transfers, and each group for its slowest member. |
| **Pairs, only while the national tier is saturated** | 13 s | The last region usually finds a free slot, and uploads as before. |

A combination has the format and the signature of a summary, so derivation, durability and recovery did not change. It gives a region no new power: any regional replica could already shift the total within the norm bound.

## Design

- **One guard keeps it safe.** An acceptance takes all its regions or none, and only reserved, undecided ones. The planner is soft state at the leader, and affects only progress.
- **A region serves its summary only after its reservation's reply**, since until then a standby may sum another list.
- **An addend comes only from a regional replica**, over mutual TLS. Otherwise a national leader could get a region's signature on a forgery.
- **A wrong combination rejects nobody.** Its holder uploads its own summary, and is judged by that. Each failure removes one holder, so the round ends without a timeout.
- **Timeouts are long.** The first plan had leases and a timeout for each step. But the round awaits a slow holder's own summary anyway, so the others are at risk only after the deadline.
- **A new national leader starts again.** Resuming a combination would race with its other regions.

The slot count came from a fluid model: uniform seals, 5 copies for each upload, 0.15 s and one transfer for each addition. Each cell is the mean of 5 seeds, in seconds from the last seal.

| Summaries | National and regional MB/s | No queue | 3 slots | **6** | 12 |
| --- | --- | --- | --- | --- | --- |
| 50 of 220 MB within 5 s | 170, 170 | 60.2 | 14.8 | 13.2 | 17.1 |
| The same | 1,250, 1,250 | 4.3 | 2.1 | 1.7 | 2.0 |
| The same | 1,250, 125 | 8.8 | 21.6 | **16.4** | 15.0 |
| 300 of 8.2 MB within 3 s | 170, 170 | 11.5 | 0.9 | 0.9 | 0.9 |
| The same | 1,250, 125 | 0.3 | 1.2 | **1.0** | 0.8 |
| 36 of 8.2 MB within 1 s | 170, 170 | 0.9 | 0.6 | 0.5 | 0.5 |

**The bold rows are a loss.** With national links ten times as fast as the regions', a queued region waits for one wave of uploads that it need not have. A slot count that follows the measured rate was not built.

## Results

36 regions of 8 sites, 4,000,000 values and 5 national replicas 20 ms away ran on one idle 32-core EPYC, with data on disk and no limit on the links. The commits alternated. The first run of `e73b4c9c` shared its host, and is no fair comparison.

| Commit | Last seal to a reader in each round, s | National CPU, s | National peak memory, MiB |
| --- | --- | --- | --- |
| `e73b4c9c`, before | (4.21, 3.06, 3.32); 2.59, 1.89, 1.82; 2.71, 1.69, 2.03 | (164), 98, 101 | 635, 682, 691 |
| `9b15f3c6`, after | 1.80, 1.49, 1.61; 2.13, 1.63, 1.56; 2.00, 1.63, 1.52 | 82, 88, 77 | 528, 569, 608 |

Each round had 16 to 21 additions. The regions' CPU time did not rise, since an addition replaces five uploads.

`all-hospitals.json` ran once before and once after, on different sets of 139 and 150 hosts, and with other changes between. Both kept every promise.

| Rounds 1 to 3 | Before | After |
| --- | --- | --- |
| Files uploaded to the national tier | 300 | 100, 42, and over 81 |
| Reservation to acceptance, median, s | 7.5, 12.4, 7.4 | 1.4, 1.8, 5.2 |
| Last seal to the last acceptance, s | 2.4, 0.9, 2.5 | 0.8, 0.7, 4.0 |
| National CPU, s | 641 | 368 |
| Round, s | 21.6, 30.1, 20.7 | 19.8, 13.1, 20.7 |

## Faults

`CombinationScheduleTest` runs the planner and the transitions under failovers, lost replies and late commits. It fails without the guard. `many-regions.json` passed once.

One further run had 14 regions of 3 replicas, national links of 6 Mbit/s, and every regional leader killed in round 2 and paused in round 3. Both rounds had every site, and no promise broke. But the run failed its expectation in round 4:

- It lacked one region, whose standbys had delivered rounds 2 and 3. Its own group ended both as "moved to another group", counted them as wasted, and then failed its trial upload. The count skipped a replaced group's round, but the region moved back before the next opening, which cleared that flag on the ended round.
  The count now also reads the round's refusal, which a replaced group commits before a move back. `RegionalPolicyTest` fails without the fix, in both orders of the national views.
- It took 325 s, because the trigger of a `corrupt` fault held the national leader for 300 s. That is the deadline plus the grace, for which `bench` waits for a leader. It took no replica under any fault for one, and all three had a slow link.
  Only a fault that stops replication now excludes a leader. The call timeout of a host is also 300 s, and was a wrong first guess.

## Round 3 measured the benchmark

That round kills the national leader at its 150th acceptance, and the failover seemed to take 6 s. It took 0.55. The leader's log had one acceptance every 40 ms, even within one combination.
In a round with a fault, `bench` blocked the group at *every* acceptance for a round trip to the runner, on the thread that applies the log. That is 6 s before the fault, and up to 40 ms for each later one.
A process now blocks only at the first acceptance that can fire a fault. Earlier figures of rounds with a fault include this cost, so later ones are not a gain of the product.

## A silent key holder delayed `latest`

In `main-degraded.json`, a paused holder delayed the first read of a version by 3 s. A read waited for all 7 holders unless 5 confirmed what its replica had served, which is false for every read during a certification.
It now ends once no further answer could lower the bound, and otherwise first waits 0.5 s for the saved version. That was not timed on a cluster.

## What remains

From the histories of `main.json` at `c4378933`, and of the run above.

| Step | `main.json`, s | `all-hospitals.json`, s | What stands in the way |
| --- | --- | --- | --- |
| The last region's reservation and upload | 0.5, in a round without a queue | 0.7 to 0.8 | Its 5 copies are 41 MB from one machine. Sending a majority's first would save two fifths, but the version would then wait for those replicas, not the fastest. Not built. |
| Approvals and share sums | 0.2 to 0.3 | 0.4 to 0.5 | Two round trips, and each holder's check of the manifest |
| Unmasking, the step and a region's copy | 0.3 to 0.6 | 0.3 to 0.4 | About 0.1 s on an idle machine; these lose up to 29% to steal time |
| Two rounds of votes | 0.1 | 0.1 | [Each guards a promise](seal-to-reader.md#small-models) |
| Signatures, a commit and the first read | 0.2 to 0.5 | 0.4 to 0.7 | `bench` polls the JSON of `latest` at a random replica. That lists every contribution, so a region first fetches the manifest. |

National peak memory in `all-hospitals.json` fell only from 1,055 to 1,007 MiB, and was not investigated. Nor was a new machine's first round at 110,000,000 values.
