# Recovering a site's spend

## Problem

Only the region had a second copy of a site's spend. After the sites' and the region's data were deleted, the sites spent a second budget and every
later audit failed. For the same reason a site could not change its region.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Read the total from the manifests | A release can leave a site and reach no version. |
| The national tier notes which regions got each spec, the regions report afterwards, and unreported rounds are charged in full | A power cut in the middle of a round is indistinguishable from two backups of that moment. So it either charges a round at each such restart, or can overspend by one. It also needs attempt ids, two more commits a round, and ledger checkpoints. |
| **Both tiers commit the header before the payload leaves** | Chosen. It is exact after the loss of a ledger and either tier, and the national guard also stops a second release in a reopened round. |

The cost is that no upload starts, and no site finishes starting, while the national tier has no leader or is unreachable from the region. An
upload that has begun still resumes.

The two commits run in parallel. I timed both in a temporary build, with `nareva bench` on 140 sites in 3 regions, 3 national replicas, 20,000 values and 30 ms links.
It ran on 4 cores and a virtual disk of a shared machine with a load average of about 70, once, so the figures are rough.

| Round | Regional commit, median ms | Further wait for the national commit, median ms | 95th percentile |
| --- | --- | --- | --- |
| 2 | 125 | 6 | 242 |
| 3 | 150 | 19 | 189 |
| 4 | 123 | 164 | 379 |

It is not measured at 1,400 sites. There the national log gets at most 10 small entries a second from each region while sites reserve.

## Rounds that both tiers lost

Each tier lists the rounds whose headers it may lack, and a site is charged for their intersection. My first rule for a region was "the rounds that it skipped".
The simulation refuted it three times, each with a national restore as well:

| Schedule | Change |
| --- | --- |
| An empty region opened the restored national tier's old round, as if it were the first. | The round before a jump is missed too. |
| It then opened every later round without a jump. | A round opened after its spec is missed. |
| The national backup predated the spec, so the ended round showed none. | Use the phase, not the spec. |

Then 5,000 schedules with 119,881 releases had no violation. `docs/reference/ledger.md` lists the two losses that leave no trace, which the schedules omit.

A test on the format-1 fixture found that an empty region could not open a round that had ended, so nothing was recovered during a pause. Such a round
now needs no model.

## A lower epsilon

The audit compared each total with its own roster's cap, but a site keeps the cap of its policy. Making sites obey the lower cap would have changed a documented
rule, and left existing histories failing. The audit now uses the highest cap so far. A roster states that of its predecessors, since a roster can be in no version.
