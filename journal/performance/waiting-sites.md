# What saturates one machine: the disk, and the messages of waiting sites

## Problem

Round 2 of `main.json` had taken 40 to 48 s against 31 s for round 1, with no known cause. Round 1 of `overload.json` had taken 51 to 83 s, against a required 30.

**Method.** Each figure is one run of `bin/nareva bench` on an otherwise idle virtual machine with 32 AMD EPYC cores, AVX2 and ext4. Six such machines were used. A script sampled `/proc/stat`, `/proc/diskstats` and
each thread's CPU time. Counts come from temporary print statements, whose cost is included. `overload.json` ran its first 2 rounds with `-XX:ActiveProcessorCount=14`, and was pinned to 14 cores as round 1 opened.

## The slow round is the disk

A round of `main.json` fsyncs 22 GB: each payload of 5.5 MB at its site, at the regional leader and at one follower.

| Machine and code | Disk writes in a round, MB/s | Rounds 1 and 2, s | CPU of all nodes, s |
| --- | --- | --- | --- |
| A, `c4378933`, its first run | 530 to 1,090 | 32.5, 25.4 | 1,559 |
| A, its second run | 1,050 to 1,270 after the first 5 s | 27.8, 26.0 | 1,341 |
| B, the same round's code | Bursts of up to 1,100, and otherwise about 390 | 46.0, 54.7 | 2,349 |
| D, with the changes below and 796 s of steal time | Bursts of up to 890, and otherwise about 350 | 49.1, 61.6 | 2,312 |

With a fast disk, round 2 is the faster one. On B and D the rate fell within the first 20 s, up to 23 cores were then idle, and regions denied grants because their disks had blocked for 10 s. At 390 MB/s, 22 GB take 56 s.
The earlier runs recorded no disk rate, so that they had the same cause is an inference. It fits their late last release, since a site pays only after its payload's fsync.
The wrong guesses were compilation, page faults, the model's download and elections. Round 2 compiled 60 CPU seconds against 119, and its last download ended within 3 s.

Fewer copies would break a promise: a paid release survives its site's power loss, and a receipt means a majority's disks.

## The CPU of the main job, with a fast disk

In CPU seconds, for A's first run:

| Threads | Round 1 | Round 2 |
| --- | --- | --- |
| Sites: noise, mask and fingerprints; decoding, hashing, shares and ledger | 140; 37 | 112; 36 |
| Sites: event loops; virtual threads; compilers | 37; 37; 17 | 32; 31; 14 |
| Regions: handlers and pushes; followers' copies and Raft | 112; 105 | 71; 63 |
| Regions: compilers; event loops; sums and fingerprints | 82; 58; 12 | 33; 53; 18 |
| National replicas' four largest groups; key holders' handlers | 68; 18 | 52; 16 |
| The benchmark's link proxies | 22 | 19 |

The kernel had 4 to 9 of the 32 cores. After the last release come 5 to 9 s in which most cores are idle: a straggler's upload, a dropout's timeout, and the failover that the workload places there.
A third of 0.4.3's 65 to 72 s needs about a fifth less CPU time in round 1. An async-profiler run of a quarter of the workload showed no removable part of that size:

| Not built | Estimated share of all CPU | Reason |
| --- | --- | --- |
| A rehearsed round in each replica at its start | Moves 13% out of round 1 | It adds CPU time in all, and needs a whole federation in each replica. |
| Half as many heartbeats in the first 10 s | 2 to 3% | Every short round with a dropout would take longer. |
| Heartbeats handled on the event loop | 1 to 2% | A handler that waits for a lock would stall every connection. |
| Asking 5 key holders instead of 7 for each read of `latest` | 1% | It needs hedged calls. |
| No empty TLS flush after each read | 1% | Too small to measure. |

## Overload

A site that waited cost more with each second of its wait, and that cost lengthened the wait. In round 1 on machine B, a heartbeat's round trip had a median of 0.5 s and a 90th percentile of 3.4 s.

| Cause | Change |
| --- | --- |
| A server wrote a liveness frame every 400 ms during a call, and a delivery waited for 26 s. | The interval is a third of the wait, up to 3 s. Both ends compute it from the last new call or uploaded bytes, so an upload still notices a paused leader after 1 s. |
| An expired grant was requested again at once. | From the second expiry on, the site waits up to 0.5 to 4 s. |
| A region's lease waited for a carrier thread behind its sites' calls. | A region's subscription has a platform thread. |
| Heartbeats kept their rate while they arrived late. | From a round's 10th second, the interval grows by twice the margin for late heartbeats, within the same 8 s. |
| An acknowledgement that took 2 s started a search at both standbys, with two handshakes. | The timeout follows the recent delay up to 4 s, and the channels stay open for 30 s. |
| Searches still numbered 12,724 in two rounds. | **Second step:** while the leader's connection is responsive, the search waits 10 s more. |
| Each waiting call probed the leader that it waited for, and a slow answer paused the probes for only 2 s. | **Second step:** a call probes only the other replicas. Two answers in a row that take over 1 s pause the probes for 8 s. |

| Code | Machine | Rounds 1 and 2, s | CPU of regions and sites, s | Moves to or from a standby |
| --- | --- | --- | --- | --- |
| Before | B | 98.4, 41.9 | 601, 863 | Not counted |
| The first five changes | C | 92.8, 39.5 | 571, 809 | 37 |
| All (`2e6bc7c4`) | E, with 7 s of steal time | **42.4, 28.0** | 318, 463 | 0 |
| All | E, earlier, with 2,249 s of steal time | No result: stopped after 330 s, start-up included | | |

The first five changes showed no gain by themselves, and no change was timed alone. The guess that liveness frames and renewals were the largest part was wrong. The runs had different machines, and the last has no print statements.
A third of the workload on 5 cores of D took 45.0 s at `c4378933` and 34.0 s with all changes; the former was that machine's first run. The latter had 284 probes and no search. Every finished run included every site and kept every promise.

Round 1 now delivers 118 sites a second. That is 87% of the 135 that [an earlier commit](../rounds/grants-on-the-subscription.md) reached at its peak; the peak was not measured again.
The 30 s are out of reach: all 14 cores are busy throughout, so they allow 84 ms for a contribution, and round 1 costs 118. In the profile of the third, compilers take about a fifth at sites and at regions, and no other part more than a tenth.

The rule that moves a region is unchanged, so a heavier overload can still move a live one. Shares still pass through the national leader, which used about 1 of the 14 cores until the last seal.

## Other figures of `2e6bc7c4`

One run each on E, with 144 s of steal time in 109 s: `tenth.json` took 6.8, 7.4, 7.5 and 7.6 s. `region.json` cost its region 160 ms for a receipt, and a site 210 ms for a release, so neither requirement is shown.

On a sixth machine, with 166 to 403 s of steal time in each run, `c4378933` and `9c6543c1` ran `region.json` alternately. A region took 139, 125 and 130 ms against 126, 131 and 121, and a site 207, 179 and 191 against 181, 191 and 177.
So these changes show no effect without an overload, and the required 90 and 120 ms are missed.

## The last comparison with 0.4.3

`50c8c4a3` and `408ad43c` ran the first 2 rounds of `main.json` alternately on one machine of 32 cores. All six runs kept every promise and included every eligible site. They show no difference in time, because only the last had its cores.

| In this order | Rounds, s | CPU of all nodes, s | Its cores' wait for the host, s |
| --- | --- | --- | --- |
| 0.4.3 | 86, 97 | 3,347 | 2,716 |
| `408ad43c` | 110, 85 | 3,651 | 4,471 |
| 0.4.3 | 115, 97 | 4,576 | 2,703 |
| `408ad43c` | 67, 77 | 2,655 | 3,524 |
| 0.4.3 | 100, 55 | 2,817 | 1,865 |
| `408ad43c` | 40, 51 | 1,785 | 5 |
