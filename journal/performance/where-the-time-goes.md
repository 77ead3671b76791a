# Where the time goes

## Question

With the main job on many machines, when do half, 90% and all of them finish each phase, what do they do until then, and why are the last ones last?
One machine of 32 cores is saturated throughout such a round, so it shows only its own limit.

## Method

`testing/profile/sample_host.py` reads each machine's counters every 100 ms, and `tabulate_round.py` joins them with the report and the history.
The layout has 5 national hosts of 8 cores with 20 ms of delay, 72 regional hosts with 1 ms (9 of 8 cores, 63 of 4), and 35 site hosts of 8 cores with 40 sites each. Data is on virtual disks.
The network is a user-space tunnel. With plain sockets, one host received 600 MB/s, sent 345, or did 420 in and 109 out at once. Its counter of received bytes stays 0, so the tables give sent bytes.

## The limit

A site may send only when its training duration of 1 s has ended. A straggler then needs 4.4 s for 5.5 MB at 10 Mbit/s, and about 0.3 s of round trips follow. **No hardware finishes before 5.7 s.**
A straggler that drops out at half of its upload looks like a live one until the site timeout of 3.25 s has passed. **With that timeout, the limit is 7.1 s.** Bytes and CPU are below both: the largest region's 660 MB need 2.4 s of its leader's tunnel.

## `main.json` at `c4378933`

One run with a period of 25 s. The rounds took **11.2, 10.6 and 9.0 s**, which is 1.6, 1.5 and 1.3 times the limit. Each cell lists the three rounds.

| Phase, s from the opening | Half | 90% | Last |
| --- | --- | --- | --- |
| Sites have trained and noised | 0.8, 0.5, 0.5 | 1.4, 1.0, 1.0 | 2.8, 1.5, 1.7 |
| Sites have masked and paid | 1.0, 0.8, 0.8 | 1.4, 1.1, 1.0 | 3.0, 1.5, 1.8 |
| Sites have reserved | 1.6, 1.4, 1.5 | 1.8, 1.6, 1.6 | 3.3, 1.8, 2.3 |
| Sites have receipts | 5.2, 4.3, 4.1 | 7.3, 5.9, 6.1 | 9.0, 7.8, 7.5 |
| Regions offer their sums | 6.7, 6.0, 6.1 | 7.9, 6.5, 6.7 | 9.0, 8.3, 7.7 |
| The national tier has every sum | | | 10.0, 9.2, 8.2 |
| The version is saved | | | 10.7, 10.0, 8.6 |
| A reader has it | | | 11.2, 10.6, 9.0 |

| One site's request, s | Median | 99% |
| --- | --- | --- |
| From the payment to the reservation, with the rest of the training duration | 0.6, 0.7, 0.7 | 0.8, 0.8, 0.8 |
| From the reservation to the receipt, which may wait 1 s for a batch | 3.6, 2.9, 2.6 | 7.3, 5.3, 5.0 |

| Round 2 until 90% have receipts: the median host; the highest | Computing | Stolen by the hypervisor | A task waits for a core | For the disk | Sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| Sites | 20; 27% | 7; 36% | 8; 15% | 1; 3% | 35; 37 |
| Regions | 15; 55% | 3; 49% | 6; 57% | 1; 2% | 0; 116 |
| National | 11; 23% | 16; 29% | 3; 14% | 1; 1% | 0; 5 |

The machines mostly wait: sites for their links and their leader, regions for stragglers and the site timeout, and the national tier for the last region. A third of the regional hosts have only followers that receive no payload.

| Round | The last | Why |
| --- | --- | --- |
| 1 | Every site of a region of 22 | A slower machine: their leader computed 61% of the time and lost 23% to the hypervisor, with cold code |
| 2 | The four stragglers of the region of 133 | A fault: their leader was killed at 4.8 s, when they had sent only half |
| 3 | The same four | Waiting for others: their chunks queued behind those of 116 faster sites, so they took 5.9 s instead of 4.4 |

From the last seal to a reader, 1.4 to 2.4 s remain, in which one region and the national leader work and all others wait.

`main-degraded.json` took 13.8, 13.4, 11.7, 13.3 and 12.0 s. Its last sites train until 4 to 5 s on shared hosts, or resume after a paused leader. In round 4, a reader waited 3.2 s for a paused key holder.

## Beyond the main job

The same hosts ran 4,601 sites back to back, with one region of 800, and lost every regional leader in round 2. Every promise held, but the rounds took **59 and 104 s**, and 35 regions had finished by 17 and 23 s.

The large region admits 160 uploads. It refused the others after they had sent a flow-control window, and they retried 800 times a second: 26,000 refused streams in round 1. Its leader stored only 60 to 110 MB/s, on half of its cores.
After the failover, the successor lost 35 to 59% of its time to the hypervisor, and stored 45 to 70 MB/s.

## Two changes for a busy leader

One region ran on 3 hosts of 8 cores with 10 site hosts, the old code first and then the new. Each workload exercises mainly one change.

| Change | Workload | Before, s | After, s |
| --- | --- | --- | --- |
| The push queue serves the least recently served payload first (`FairPermits`) | 133 sites: last receipt | 7.05, 6.83, 6.39, 7.00 | 6.04, 6.47, 6.39, 6.37 |
| | The round | 8.11, 8.16, 7.15, 8.05 | 7.14, 7.79, 7.49, 7.70 |
| A site waits in `Reserve` for an upload slot (`UploadSlots`) | 500 sites: the round | 27.4, 33.1 | 28.1, 25.8; again 50.7, 30.7; again 28.1 |
| | CPU of two rounds: regions; sites | 178; 315 | 133; 212, and again 156; 239 |

The slots save CPU and bytes, but **no gain in time is shown**: equal runs varied from 26 to 51 s. A region with one replica, which pushes nothing, still needed 20 s, so the tunnel's ingress is most of it.
The guess that discarded windows were the whole cause was wrong.

Serving the lowest offset first was rejected on paper. With more sites than slots, each new upload would starve the nearly complete ones, whose slots the others wait for.

## `main.json` again, at `80b3a829`

This has both changes, [combined summaries](combined-summaries.md), and a benchmark that no longer blocks a faulted group at each acceptance. The hosts differ: 75 regional of 6 cores, and 100 for sites of 4. So the two tables do not isolate the code's gain.
The rounds took **10.2, 9.8 and 9.0 s**, or 1.4, 1.4 and 1.3 times the limit. A second run took 10.9, 9.6 and 8.7 s.

| Phase, s from the opening | Half | 90% | Last |
| --- | --- | --- | --- |
| Sites have trained and noised | 0.6, 0.4, 0.4 | 1.1, 1.0, 1.0 | 1.5, 1.5, 1.1 |
| Sites have masked and paid | 0.9, 0.8, 0.7 | 1.1, 1.0, 1.0 | 1.6, 1.6, 1.2 |
| Sites have reserved | 1.6, 1.4, 1.4 | 1.7, 1.5, 1.4 | 2.0, 1.9, 1.8 |
| Sites have receipts | 4.3, 3.8, 3.8 | 6.8, 5.9, 6.6 | 7.6, 8.1, 8.0 |
| Regions offer their sums | 6.4, 6.0, 5.9 | 7.0, 6.3, 6.4 | 7.6, 8.1, 7.9 |
| The national tier has every sum | | | 8.5, 8.8, 8.2 |
| The version is saved | | | 9.4, 9.1, 8.6 |
| A reader has it | | | 10.2, 9.8, 9.0 |

From the reservation to the receipt, the median site took 2.7, 2.4 and 2.5 s, and the slowest 1% at least 5.8, 5.3 and 6.5 s.

| Round 2 until 90% have receipts: the median host; the highest | Computing | Stolen | A task waits for a core | For the disk | Sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| Sites | 15; 24% | 1; 47% | 6; 31% | 0; 3% | 12; 13 |
| Regions | 10; 37% | 2; 54% | 3; 33% | 1; 2% | 0; 113 |
| National | 12; 26% | 3; 19% | 3; 6% | 0; 1% | 0; 5 |

The last were all sites of one small region in round 1, the stragglers whose leader was killed at 5.0 s in round 2, and the region of 133 as a whole in round 3.

## The large workloads

| Half; 90%; last, s | Sites have paid | Sites have receipts | Regions offer | A reader has it | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| `transformer.json` at `80b3a829`, round 1 | 10; 17; 52 | 55; 109; 285 | 146; 158; 285 | 302 | One host led two regions, lost 55 to 60% of its time to the hypervisor, and sent 55 to 95 MB/s |
| Round 2 | 35; 54; 98 | 73; 102; 240 | 178; 218; 240 | 247 | Round 1 overran the period, so stragglers fetched their deltas first |
| Round 3 | 6; 12; 28 | 51; 81; 161 | 143; 153; 161 | 209 | The sums of 50 regions took 44 s, with a national failover among them |
| Round 1 at `408ad43c` | 9; 17; 36 | 57; 90; 176 | 146; 160; 176 | 185 | A straggler whose upload was interrupted |
| `all-hospitals.json` at `408ad43c`, round 1 | | 7.0; 10.1; 17.5 | 8.5; 10.9; 17.6 | 20.4 | All sites of a few regions; host samples were not fetched |
| Round 3 | | 6.5; 9.1; 22.6 | 7.9; 10.2; 22.8 | 26.8 | The same, with a national failover at 10.6 s |

The limit of `transformer.json` is about 140 s: 4 CPU seconds of a site, 132 s of a straggler's link, and 4 s to derive the version. Until 90% had receipts, the median site host computed 22 to 34% of the time, and the median regional host 19 to 21%.
An earlier run of `all-hospitals.json`, at `7c9c6c45` on 149 hosts, took 19.8, 13.1 and 20.7 s. Each regional host there has 11 replicas, and the busiest waited for a core 60 to 67% of the time.

**Steal time during uploads.** It had not counted once an upload was reserved, which suits rounds of 10 s. It now counts again after 20 s without an acceptance (`StealTransferPolicy`).
On the same hosts, round 1 then took 185 s instead of 302. **That gain cannot be credited to the rule:** it moved one leader, after 45 s, and that region was not among the last. The hypervisor's load had changed too.

## What stands in the way

| Workload | Obstacle | Measurement |
| --- | --- | --- |
| `main.json`, 9 s | The site timeout and a failover put the last seal at 7.5 to 9.0 s. Then come a summary's upload, several calls to the key holders and the read, each over 20 ms links, and cold in round 1. | Seal to reader: 1.1 to 2.7 s |
| `main-degraded.json`, 12 s | Sites that share a host train until 3 to 5 s, and a paused leader of the largest region makes it send again. | Last receipts at 8.6 to 13.4 s |
| `all-hospitals.json`, 15 s | Probably the slowest of 80 shared regional hosts. A host for each of the 900 replicas needs more cores than were available. | 90% of the regions finish by 11 s |
| One machine | [The disk, then a flat CPU profile](waiting-sites.md) | 22 GB of fsynced writes a round |

## Before the work on the busy region, at `04a57a09`

`main.json` ran once with a period of 25 s on 95 hosts: 5 national of 8 cores with 20 ms of delay, 54 regional of 4, 35 for sites of 8, and the runner.
The rounds took **9.0, 9.8, 8.5, 8.0 and 8.1 s**, against the limit of 7.1. On another set of such hosts, `d9bc8913` had needed 13.9, 23.9 and 9.7 s. No change explains that difference: this set had no starved leader.

| Phase, s from the opening, rounds 1 to 3 | Half | 90% | Last |
| --- | --- | --- | --- |
| Sites have masked and paid | 1.0, 0.8, 0.7 | 1.3, 1.0, 1.0 | 2.5, 1.8, 1.1 |
| Sites have reserved | 1.6, 1.4, 1.3 | 1.7, 1.4, 1.4 | 2.9, 2.0, 1.7 |
| Sites have receipts | 4.7, 4.0, 3.8 | 6.9, 6.4, 6.0 | 7.6, 7.7, 7.1 |
| Regions offer their sums | 6.2, 5.9, 5.9 | 6.8, 6.1, 6.3 | 7.5, 8.7, 7.5 |
| A reader has it | | | 9.0, 9.8, 8.5 |

From the reservation to the receipt, the median site took 2.5 to 3.1 s, and the slowest 1% at least 4.8 to 5.6 s.

| Round 2 until 90% have receipts: the median host; the highest | Computing | Stolen | A task waits for a core | For the disk | Sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| Sites | 20; 24% | 0; 20% | 6; 14% | 1; 2% | 31; 35 |
| Regions | 22; 50% | 2; 22% | 12; 40% | 1; 2% | 24; 111 |
| National | 13; 23% | 0; 6% | 3; 11% | 0; 1% | 0; 6 |

The last were the same four stragglers of the region of 133 in every round. Its leader sent 100 to 120 MB/s to one follower, and their chunks queued in that stream.

**That rate is the network's, and not the code's.** Plain TCP was timed between three regional hosts, with 30 or 32 connections from the sites' hosts:

| Route, one run each | 2,475 MB on one set of hosts, s | 1,200 MB on another, s |
| --- | --- | --- |
| To the leader only | 5.7 | 4.5 |
| And on to one follower; to the other instead | 20.7 | 9.7; 5.3 |
| And half to each follower | | 3.6 |
| A third to each replica, and on to the next; on to both | | 3.5; 2.0 |
| Half to each of two replicas, and on to the other | | 11.2 |
| From the sites to two replicas at once | | 3.6 |

On the first set, a region of 500 sends those 2,475 MB. It took 25.4 s, and 29.1 s with a failover. A region of 133 took 7.1 to 7.8 s, 8.7 to 8.8 s with a failover, and 12.1 to 15.5 s when a real-time task took two thirds of each core of its leader, which kept the leadership.

## After it, at `fb3200db`

[Performance](../../docs/performance.md#the-main-job) has the runs, on another 95 hosts. The 15 rounds took 8.0 to 10.2 s, or 1.1 to 1.4 times the limit. On these hosts 0.5.0 was about 0.5 s a round faster, with 11% less regional CPU time.
The gain is in the bad case: with a starved leader, 9.0 to 9.3 s instead of 11.0 to 12.9. The leadership moved just after each opening.

| Phase, s from the opening, rounds 1 to 3 of 15 | Half | 90% | Last |
| --- | --- | --- | --- |
| Sites have masked and paid | 0.9, 0.7, 0.7 | 1.1, 1.0, 1.0 | 2.3, 1.5, 2.1 |
| Sites have reserved | 1.6, 1.3, 1.3 | 1.8, 1.5, 1.4 | 3.6, 2.3, 2.5 |
| Sites have receipts | 4.1, 3.2, 3.3 | 5.5, 5.5, 5.5 | 7.6, 8.0, 8.2 |
| Regions offer their sums | 6.1, 5.9, 5.8 | 7.1, 6.2, 7.0 | 7.4, 8.6, 9.0 |
| A reader has it | | | 9.3, 9.8, 10.2 |

From the reservation to the receipt, the median site took 1.9 to 2.3 s, and the slowest 1% at least 5.1 to 5.7 s.

| Round 2 until 90% have receipts: the median host; the highest | Computing | Stolen | A task waits for a core | For the disk | Sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| Sites | 18; 37% | 0; 37% | 5; 25% | 1; 4% | 37; 41 |
| Regions | 20; 63% | 2; 32% | 10; 43% | 1; 2% | 24; 118 |
| National | 11; 25% | 1; 23% | 2; 6% | 0; 1% | 0; 6 |

The machines mostly wait for the stragglers' links. The last in round 1 were stragglers that reserved a second late, on a slow site host. In rounds 2 and 3 they were stragglers whose leader was killed.

| What still stands in the way | Measurement |
| --- | --- |
| `main.json` in 9 s: a failover delays its region's stragglers, and then its dropouts' timeout starts again. | Last seal at 8.5 to 9.0 s; then 1.2 to 2.0 s to a reader |
| 500 sites in half of the time: every byte passes one leader, whose host is 80% busy, and one pair of replicas remains after a kill. | 150 to 185 MB/s, where plain TCP brings in 375 to 480. The final runs show no gain with a failover. |
| 65 s behind 16 Mbit/s | The downloads alone need 73 s. |
| `overload.json` in 30 s | [300,000 block writes a round, and 34.5 s without a disk](slow-is-not-dead.md) |
| No release lost to overload | Shown for one region. The 6,100 sites were not run again, and [probes understate a fast region](../rounds/upload-admission.md#on-real-hosts-probes-understate-a-fast-region). |

Spreading the uploads over the replicas was not built. With plain TCP it gains up to 5 times without a failure, and nothing after one, which is the round that counts.
