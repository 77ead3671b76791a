# Runs on many machines

## Questions

One machine of 32 cores is saturated by `main.json`, so it cannot answer these.

1. With enough CPU, which steps keep `main.json` from 9 s, and `main-degraded.json` from 12 s, now that the national tier closes the round and key holders certify each version?
   The layout is that of the earlier figures, 97 hosts, so that they compare.
2. Do a region and the key holders keep what they confirmed through a real power loss? A killed process keeps its page cache.
3. What limits `all-hospitals.json` and `transformer.json`? Their processes and files do not fit one machine.

## The main job at `3dfdb2ab`

One run each, with a `period_s` of 30 instead of 60 to save machine time. Both included every eligible site and kept every promise. The 492 cores were held for 8 minutes.

| Workload | Rounds, s | CPU for a round, s: regions, sites, national, key holders |
| --- | --- | --- |
| `main.json` | 10.3, 11.2, 10.4, 8.9, 9.5 | 261, 252, 46, 17 |
| `main-degraded.json` | 13.1, 15.2, 15.8, 13.1, 13.4 | 310, 480, 64, 19 |

The same round costs about 1,250 CPU seconds on one saturated machine, so half of that is the saturation itself. The median region sealed at 6.5 s. The histories show what delayed the last:

| Cause | Cost |
| --- | --- |
| The 70 sites of a slow host wait for its 8 cores, and one of the last is a straggler | The last release came at 3.0 to 4.5 s, against a median of 0.95; with real training, at 5.6 to 11.8 s |
| From the payment to the reservation | 0.2 s, and 0.5 to 0.7 s in the region of 133 |
| A failover, for a straggler | 0.7 s to resume, and 0.4 s of bytes sent again |
| From the last seal to a reader | 1.1 to 1.9 s |

Steal time moved a leadership 27 times in five rounds.

## Power loss at `2119911e`

`external-faults.json` with 50 rounds and 3 national replicas ran on 12 machines of 32 cores in all. Each loss killed the programs without closing their connections, and dropped the unsynced writes of their data directories.
Every promise held, and no operator acted. A healthy round took 5.3 to 7.2 s.

| Lost power, for 5 or 6 s and a start of about 6 s | That round |
| --- | --- |
| All replicas of one region | 16.0 s, with every site |
| All replicas of two regions of three | 9.8 s, with every site |
| One region, for 25 s | 15.8 s at its standby, with every site. It took its sites back 4 rounds later. |
| All 36 sites | 20.3 s, with 33 of 35 |
| All 7 key holders; the same with the whole national group | Refused, with 36 wasted releases each, because round keys are only in memory. The next round was saved, and no version was lost. |

## `transformer.json` on paper

A site needs 880 MB of disk while it applies a delta, a regional replica 165 MB for each site and 1.3 GB, and a national one 13 GB. The machines have 24 GB free. So 2,000 sites need 100 hosts, and 150 replicas 75.
A site's 4 CPU seconds give 80 s a host, or 20 s on 4 cores. With the national hosts that is about 600 cores, for 25 minutes. A straggler uploads 165 MB in 132 s.

**That plan was wrong for the regions.** At `7a244637` their hosts had 2 cores, and the network's tunnel uses a machine's own cores. Each leader's host was saturated at 55 to 110 MB/s in and as much out, while the sites' hosts were 87% idle.
Every site had paid after about 15 s, 46 regions sealed between 175 and 210 s, and round 1 took 418 s, with 1,806 sites. The run was stopped in round 2, so its history was not checked.

The last 170 s were the product's fault. Steal time moved the largest region's leadership after 116 s, the starved successor was silent for 6 s, and the national tier gave the region to its standby.
That discarded 76 partial uploads, and the standby was saturated too. The region moved home at 306 s, and sealed at 410.

## `all-hospitals.json` at `363c6d7a`

6,100 sites and 300 regions ran on 139 hosts of 8 cores: 5 national with 20 ms of delay, 80 regional, 50 for sites and 4 for key holders. The period was 40 s. The cluster was held for 6 minutes.
Every promise held, and every eligible site was included. The rounds took 21.6, 30.1 and 20.7 s, against a required 15.

| Round | Median and last seal, s | What was last |
| --- | --- | --- |
| 1 | 9.7, 17.5 | The slowest hosts took 10 s for the releases of their 122 sites, against a median release at 2.3 s. |
| 2, with a third offline | 10.7, 27.2 | The check-in waited 3 s. Connections to two hosts stalled, and four regions moved to standbys. Half of the summaries were accepted only 10 s or more after their seals. |
| 3, with a national failover | 8.3, 14.4 | Releases until 8.3 s; then 6.3 s from the last seal to a reader |

Steal time moved a leadership 219 times.

## The main job at `95bf2678`

The same layout on other machines gave 19.7, 14.0, 13.9, 13.8 and 17.4 s, and `main-degraded.json` 19.8, 17.2, 15.5, 13.8 and 14.1 s. Both kept every promise.
That is slower than before, although one idle machine shows a large gain. The median region sealed at 6.1 to 9.2 s, and the same few regions were last in each round.
Is that these machines, or the stricter rule for steal time? Only alternating runs on one set of machines can tell.

It was the machines. On a third set, with 3 rounds and a period of 25 s, all four runs kept every promise:

| In this order | Rounds, s | CPU s: regions, sites |
| --- | --- | --- |
| `95bf2678` | 11.3, 11.1, 11.3 | 844, 791 |
| `3dfdb2ab` | 17.2, 14.5, 11.8 | 1,085, 1,037 |
| `95bf2678` | 11.5, 10.5, 9.7 | 777, 744 |
| `3dfdb2ab` | 12.6, 11.2, 12.4 | 965, 939 |

So one commit's worst round varies from 11 to 20 s between sets of machines, and only alternating runs compare two commits.

## `transformer.json` again

With 6 cores for each regional host and 3 for each site host, does a round meet 200 s, and does its history pass?

At `95bf2678` the history passed, with 5,417 of 5,418 eligible contributions, but the rounds missed 200 s. The 798 cores were held for 20 minutes.

| Round | Last download, release and seal, s | Last summary; read, s |
| --- | --- | --- |
| 1 | 3, 43, 172 | 237; 248 |
| 2 | 52, 81, 222 | 229; 234 |
| 3, with a national failover | 52, 97, 229 | 233; 238 |

In round 1 most regions waited for a straggler, and so sealed together: their summaries then took 65 s to enter the national tier.
Shortening the period from 300 to 240 s was a mistake. Each later round opened within 8 s of the previous version, so every site fetched and applied its delta inside the round.
A contribution cost its site 5.6 CPU seconds, and its region 5.1.

## With combined summaries

Do regions that add each other's summaries shorten the path from the last seal to a reader, and does `transformer.json` then meet 200 s at its own period? [Where the time goes](where-the-time-goes.md) has these runs, which used 950 core-hours.
Without a national failover, the last summary followed the last seal by 3 to 9 s in `transformer.json`, where 65 s had been the worst case, and by 0.7 to 1.4 s in `all-hospitals.json`.

## The busy region

One machine cannot give each replica its own cores and links, so these need several:

1. Where does `main.json`'s time go at `04a57a09`, and again after the changes to the busy region? The layout has 95 hosts: 5 national of 8 cores with 20 ms of delay, 54 regional of 4, 35 for sites of 8, and the runner.
2. How long does the largest region take if its leader has a third of its CPU, and a region of 500 with a failover? Three regional hosts of 4 cores and a few site hosts answer that.
