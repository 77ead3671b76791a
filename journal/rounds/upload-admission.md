# Pay only for an upload that fits

## Problem

Every site paid within seconds, and then competed for its region. With 200 sites behind 16 Mbit/s and a deadline of 110 s, 45 paid releases were cut off. With 6,100 sites, 355 were in 4 rounds.
At a deadline of 60 s, `04a57a09` refused the round and wasted 51. A model tester found it.

The hard part is the first second. All sites ask at once, the link may have changed since the last round, and [a queue that delays a straggler](../performance/data-path.md) slows every healthy round.

## Options

| Option | Verdict |
| --- | --- |
| Trust the last round's rate, or a fraction of it | Rejected on paper: the test's link falls from 30 MB/s to 2 between rounds. History only makes a region more careful. |
| Let 8 sites pay, and measure their uploads | Rejected on paper. A round whose floor does not fit wastes them each time. Sites that need most of the deadline can only ramp up by overshooting, and uploads that share evenly then all miss it. |
| Hold the seal into `grace` | Rejected on paper: it takes that time from the summary, on which all of the region's releases depend. |
| Probe in every round | Rejected on paper: it adds a step to the main job, whose uploads need 0.7 MB/s of 120. |
| **Admit all if they fit at 8 Mbit/s, and otherwise measure with free probes** | Chosen |

Admission is part of the grant, which already travels on the subscription, so it adds no message to a round that fits. Probes start with the request, 0.5 to 0.75 s before the release is due.
`TransferLimit` gives each upload 64 KiB/s, and doubles the count while that raises the total, so slow sites do not look like a slow region. On a fast link it reaches its ceiling within 0.3 s.
A region reports how many sites fit, and the national lease counts no more. The refill of unpaid trainings is at most as slow as such rounds, so a site that is left out keeps joining.

## Measured

200 sites in one region, on 4 cores of a loaded machine. The kernel limits each replica's port to 16 Mbit/s after round 1. One run each.

| Limited | Deadline | Code | Included | Wasted | Round, s |
| --- | --- | --- | --- | --- | --- |
| Both directions | 60 s | `04a57a09` | Refused | 51 | 60 |
| Both directions | 60 s | Admission alone | Refused: the downloads took the whole round | 10 | 60 |
| Both directions | 60 s | With downloads in turn | 101 | 0 | 62 |
| Both directions | 180 s | With downloads in turn | 200 | 0 | 76 |
| Uploads only | 60 s | Probes of 512 KiB | 114 | 0 | 61 |
| Uploads only | 60 s | Probes that start at 64 KiB | 176 | 0 | 57 |

`AdmissionPolicyTest` runs the policy in a fluid model. In 100 random regions with stragglers, dropouts and failovers, 9 of 11,245 paid releases were lost.

## Wrong guesses

- "A cancelled probe is gone." Its flow-control window still leaves the site's buffers, ahead of the release. Probes now start small, and double only while they arrive within 250 ms.
- "Received bytes show the capacity." Buffers hide a slow disk or follower, and each admitted upload then raises the estimate. An upload's first 0.5 s count only once it is durable.
- "A gain in rate comes from the added uploads." It also comes from that delay, and the limit ran to 160 on a link of 6 MB/s. In the model, a failover then lost 35 releases. Only the proportional count is credited now.
- "The fastest finished upload shows whether sites are slow." Uploads that share a link all finish slowly. The highest share in any window does.

## What remains

- A region below 8 Mbit/s whose uploads would fit at that rate loses releases in one round. An expected failure in `AdmissionPolicyTest` shows it.
- The policy does not know a site's own link. A straggler that is admitted last can miss the deadline, and goes first in the next round.
- With equal shares, a region that loses over half of its rate in mid-round can lose every upload in progress.
- The floor counts all sites that have checked in. If it does not fit, every round is refused, at no cost.
- Summaries have no admission. By the code, the national tier seals when `grace` ends even if a summary is still arriving, and that region's releases are lost. Five copies of 7 MB need 1.6 Mbit/s under the default `grace`.
  Admission ends the uploads at about 15/16 of the deadline, which leaves summaries slightly more time.

## On real hosts, probes understate a fast region

`overloaded-region.json` ran on 3 regional hosts of 4 cores: 500 sites, a deadline of 15 s and a floor of 100. The fluid model has no cost for each probe, and did not predict this.

| Code, one run of 3 rounds each | Measured rate, MB/s | Result |
| --- | --- | --- |
| 0.5.0 | About 140, from its receipts | Saved with 320 sites, and 180 wasted releases in each round |
| `fb3200db` | 40 to 50 | Refused, since 37 to 78 sites seemed to fit. Nobody paid. |
| With probes of 2 MiB above 20 MB/s (not kept) | 37 to 54 | The same |
| And with messages of 256 KiB instead of 16 (not kept) | Not read | Refused after up to 21 s, with twice the regional CPU time |

**This is a regression that remains.** No budget is lost, but the round would have been saved. Under the default deadline, a region at that rate would need a share of over 40 GB of the floor.
Probes take the trial upload's path, which has no pooled buffers and no direct copies; that this is the cause is a guess. The next attempt should send them through `Upload`'s path, or let a few sites pay while the estimate is within a factor of 3 of the floor.
