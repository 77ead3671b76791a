# Silence under overload

[The control path](control-path.md) has since capped the margins below, and replaced the polls and the rules for a new leader.

## Problem

`main.json` on one 32-core machine had regions refused because sites seemed silent. On 2 cores the demo lost its first round, so it
used a `site_timeout` of 30 s there, and two tests were skipped. A refusal wastes the spend of every site that has already paid.

All figures are from a 32-core AMD EPYC virtual machine with a disk, with `taskset` and `bin/nareva bench`. Other builds shared the pinned cores
(load average 60 to 210), so the times are pessimistic and vary widely. Each is one run.

## Diagnosis

`tenth.json` on 2 cores refused two of its four regions 15 to 22 s into round 1, in both of two runs. The second had a temporary probe in every
process, which timed an empty task on the event loop and on a virtual thread:

| Longest delay | Process with 140 sites | Regional replicas |
| --- | --- | --- |
| Timer | 0.3 s | 0.9 s |
| Virtual thread | 1.4 s | 3.1 s once, otherwise 0.8 s |
| Event loop | 4.0 s | 0.5 s |

The leaders saw gaps of up to 15 s between a live site's messages, and there was no election. The first guess, that the aggregator counted its
own backlog as silence, was wrong. There were three causes:

1. One pass of the sites' event loop took seconds during the downloads.
2. A download without progress for 4 s made the client forget its leader, so the heartbeat stopped until a new discovery had succeeded.
3. The leader did not count those discovery requests as activity.

## Options

| Option | Verdict |
| --- | --- |
| A longer fixed timeout | The demo's workaround. Every round with a dropout pays for it. |
| Extend the timeout by the leader's own lag | The leader's lag was small when the sites' was large. Not built. |
| Extend it by the machine's CPU pressure | Sees nothing when the sites are on another machine. Not built. |
| A connection and a thread for heartbeats alone | More handshakes, and no help against a slow proxy or leader. Not built. |
| Measure the delay on the sites that are heard | Built: `SilenceDetector`. Needs no new message, and changes nothing while heartbeats are punctual. |

Completed delays cannot predict the first long gap, so up to 5 s in which no site at all is heard do not count either. That has a price: a region
whose sites are all offline refused after 10.0 s instead of 5.0 s. The factor of 6 and the half-life of 10 s were chosen from the gaps above and not tuned.
Causes 2 and 3 were fixed in the same commit, so the gain of each change alone is not known.

| Workload | Cores | Result | Rounds, s |
| --- | --- | --- | --- |
| `tenth.json` | 2 | Every eligible site in 4 rounds | 124, 77, 88, 73 |
| `tenth.json`, round 1, with the earlier and larger payloads | 2 | 124 of 126; two missed the 120 s deadline | 134 |
| `region.json` | 2 | Every eligible site in 8 rounds | 72 down to 15 |
| The demo, with 5 s | 2 | Passed; a later run did not (below) | 57 in round 1 |
| `slow-and-late-sites.json`; generated seed 1 | 2 | Passed | |
| 380 sites in 10 regions under `main.json`'s conditions | 12 | Every eligible site in 3 rounds | 60, 35, 22 |

## Beyond that

Two more runs of `tenth.json` on 2 cores, at a load average near 200, missed the first round's deadline and then saved the second with every site. Garbage
collections took over 2 s and caused elections. In one run a new leader refused its region after 12 s, because it knew no delays yet. A new leader now waits up
to 30 s while it has heard under a third of the sites that checked in. That rule has only a unit test.

With it, at a load average of 140, the demo on 2 cores still lost round 1. A collection of 1.2 s caused a second election, and 17 s later the new leader counted only 7 of
11 sites as able to deliver. So the demo keeps its 30 s below 8 cores. At the same time `tenth.json` reached round 1's deadline with 88 of 126 sites included, after
nine regional elections that coincided with collections of up to 2 s; round 2 had every site. The next things to try are shorter collections in a regional
replica's first round, and keeping the measured delays across an election.

Those two runs were to compare fewer probes for a successor, because a follower in the largest region spent about 10 s of CPU on its event loops and
handlers, against the leader's 22 s. The load made the comparison worthless, so that change was dropped.

On 2 cores that were nearly idle, `tenth.json` refused no region. Round 1 still reached its deadline, with 110 of 126 sites; the others took 60 to 62 s with all.
The whole `main.json` on 32 cores then included every eligible site in five rounds, at a load average of up to 660.

## The tail of a round

The end of a long poll counted as activity, although the site sends nothing then, which added up to 1 s. A new leader waited `site_timeout` plus 2 s; it now
waits the larger of `site_timeout` and 4 s. With 12 sites, two `mid_upload` dropouts, 100,000 values and a timeout of 5 s:

| | Before | After |
| --- | --- | --- |
| Last acceptance to the seal, 4 rounds | 4.9 to 5.4 s | 3.8 to 4.7 s |
| New leader to the seal | 7.1 s | 5.2 s |

Silence still starts from zero after a failover. Carrying it over would need log entries for sites that fall silent and return, and live sites need
part of that time to find the new leader anyway.

## A leader that is cut off from one side

| Option | Verdict |
| --- | --- |
| Step down after a timeout, with backoff | Causes elections for as long as the other side is down. Not built. |
| Ask the peers what they reach | Built: `Handover`. Children that get no answer already probe the followers, so a follower can count them. |

The first rule on paper, "a peer hears more children", would fire under overload, when each replica hears a varying part of them. The rule therefore needs a
factor of 3 in three consecutive checks, and it did not fire in the two most loaded runs above. `HandoverTest` cuts each tier's leader off from each side after the spec,
and all four rounds are saved with every site. Its calls fail at once; silently dropped packets are not tested.

The national leader now asks each key holder for its status about every 4 s. As a side effect, those connections exist before the first round.

## Collapse with 5,004 sites

All figures are single runs of `overload.json` on 14 cores of an otherwise idle 32-core AMD EPYC virtual machine with a disk, unless stated. The changes were not timed apart.

On `af6766a8`, half of that workload on 7 shared cores had delivered 382 of 2,502 releases after a minute. The sites had reset 2,945 connections, and their CPU went to control messages:

| Cause | Change |
| --- | --- |
| A commit that took 10 s was reported as `NOT_LEADER`. The site searched for the leader, and its retry was committed again. | A proposal waits until its term ends. The caller gets `BUSY` after 10 s, and its retry joins the pending command. |
| `GroupCommit` sent a further batch every 20 ms. | 4 batches in flight, and 8,192 waiting items |
| A call that had waited 0.7 s probed every replica 5 times a second. | The interval is a fifth of the wait, and a leader that answers slowly gets a pause. |
| A denied grant was requested again after 100 to 200 ms, and an expired one at once. | Half of the time since the first request, with jitter, up to 50 ms for each site of the region |
| 20,000 heartbeats a second. Between cold JVMs that share cores, each costs both ends about 1 ms, estimated from the profiles. | The leader sets a minimum interval. |
| A starved server looked like a dead connection after 3 s. | The timeout follows the longest recent silence that ended in an answer. |
| `bench` shuffled a region at each check for a new report: 15% of the sites' CPU. | It keeps the result. |

| Rule for the heartbeats | Result |
| --- | --- |
| Lengthen the interval while a quarter of the heartbeats are late | No round ended within 110 s, and 6,760 connections were reset. Probably a standing queue delays every heartbeat equally, so that none looks late. |
| 50 ms for each awaited site, up to 3 s and a third of the round's age, and only in a round | 42 sites had paid after 50 s. Heartbeats were still the largest item. |
| Also between rounds, from the opening on, and up to 8 s; with the longer backoff | Chosen. Three rounds took 249 s together, about 120, 65 and 60 s, each with all 5,004 sites. |
| Lengthen it at the site, by the delay of its acknowledgements | Rejected on paper: a straggler's own upload delays them, and its dropout would then lengthen the round. |

That misses the target of 30 s, and the throughput at four times the capacity was not measured. The machine stays saturated, and most denials say that the region's lease has expired: a lease lasts 1.8 s,
and must pass four starved processes. Few sites pay until most have built their releases; in the first 30 s of round 1, 123 did. Those rounds have no profile yet. [Grants on the subscription](../rounds/grants-on-the-subscription.md) followed.

The start of those sites takes 130 to 220 s. In its profile, compilation and each process's warm-up cost far more than the key holders' answers about the spends.

## The national leader with 300 regions

From reading the code, and from a profile of `main.json`; `all-hospitals.json` was not run.

- Each evaluation of the policy sorted all regions once for each region. The lease and the margin are now computed once.
- Each command copied the map of all sites' headers twice, 6% of the national CPU with 1,400 sites. The map is now a message of its own, which unchanged states share.
- The limits on uploads and downloads follow the number of regions.
- The versions stay in `GroupState`. A record has about 500 bytes, and commands share the list. The shares still pass through the leader. [Later work](three-hundred-regions.md) has the rest.
