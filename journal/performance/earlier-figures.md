# Figures of earlier commits

The manual had these until `3dfdb2ab`. All machines were AMD EPYC virtual machines with data on disk.

## On one machine

Each run had an otherwise idle machine of 32 cores.

Commit `9fdd8c85` and 0.4.3 (`50c8c4a3`) ran the first 2 rounds of [`workloads/main.json`](#the-main-job) alternately, three times each, with its period of 60 s. Every round included all 1,253 eligible sites.

| Figure, for each run | Required | 0.4.3 | `9fdd8c85` |
| --- | --- | --- | --- |
| Worst `round_s` | A third | 73.9, 58.4, 74.1 s | **54.8, 65.0, 65.5 s** |
| CPU of all nodes | Half | 3,293, 2,388, 2,740 s | **2,382, 2,689, 2,691 s** |
| Of that, regional | | 1,957, 1,389, 1,596 s | 1,226, 1,409, 1,420 s |
| Of that, sites | | 1,147, 834, 948 s | 893, 1,005, 997 s |
| The history checker | Passes | Passes; it has no rule on grants | **Fails**: sites paid with expired grants. `c397c8a2` checks the grant again, and has not run this workload |

The ranges overlap, so no gain is established. The machine is saturated throughout those rounds.

| Workload, one run each | Commit | Required worst round | Rounds, with every eligible site |
| --- | --- | --- | --- |
| `tenth.json` | `9fdd8c85` | 8 s | 7.7, 7.5, 7.6, 7.6 s |
| The same with a `period_s` of 60 | `9fdd8c85` | 8 s | **8.1**, 7.97 s |
| `overload.json`: 5,004 sites on 14 cores. Times are from the logs, and the history was not checked. | `d9de4ecb`, before its merges | 30 s | About **120, 65 and 60 s** |

Bold figures miss their requirement. The later sections are from earlier releases, and were not measured again.

## The main job

`workloads/main.json` has 1,400 sites in 36 regions and 4,000,000 values. Links run at 100 Mbit/s, 5% of them at 10. In every round 10% of the sites drop
out and a regional leader is killed.

Commit `e36c834` and 0.2.0 (`2dc7599`) ran it alternately at default settings, three times each.
They used [97 hosts](../../docs/benchmark.md#several-hosts): 5 national and 20 site hosts of 8 cores, and 72 regional
hosts of 4 cores. A group's replicas are on different machines. All that a national host sends is delayed by 20 ms, and a regional host by 1 ms. The network is a
user-space tunnel that uses the machines' cores, and the machines' speeds differ by up to a factor of 2.

| Figure, over 15 rounds | Required | 0.2.0 | `e36c834` |
| --- | --- | --- | --- |
| Each run's worst `round_s` | 10 s | 20.8, 13.8, 14.0 s | 9.9, **10.2**, **10.03** s |
| Median and best `round_s` | | 12.9, 11.5 s | 9.5, 8.7 s |
| Eligible sites included | 99.9% | 100% | 100% |
| Worst `publish_s` (best) | 1.5 s | 2.1 s (1.2) | 1.3 s (0.7) |
| From the last seal to a reader, worst (best) | 1.3 s | 2.6 s (1.6) | **2.0 s** (1.0) |
| Bytes for a site's round, mean | 6.5 MB | 6.1 MB | 6.1 MB |
| Regional CPU for a contribution, median run (worst) | 0.15 s | 0.27 s (0.30) | **0.19 s** (0.19) |
| Site CPU for an included contribution, median run | | 0.23 s | 0.20 s |
| CPU of all nodes for a round, median run (worst) | 400 s | 699 s (739) | **536 s** (542) |
| Peak memory, regional and national replica | 300 MiB regional | 483, 713 MiB | **354**, 624 MiB |
| Peak memory, a process of 70 sites | | 2.1 GiB | 2.9 GiB |

Bold figures miss their requirement. After a leader's death, its region committed again within 0.5 s. Three things favour the new figures:

- Sites that share a process now wait for a core within their training duration, not before it. That gains 0.6 to 0.8 s here, and nothing in a hospital.
- A site draws its first round's noise and mask at start-up, which `cpu_s` excludes.
- The key holders' keys are fetched before the opening, so that round trip is outside `round_s`.

An earlier commit, which kept copying to a slow follower, took up to 28.7 s on the same hosts: see [the journal](slow-machines.md).

**Roofline.** A straggler downloads 0.8 MB, trains for 1 s and uploads 5.5 MB, which takes 6.0 s. One that drops out in mid-upload falls silent at 3.8 s, and its
region then waits 3.25 s. So a round with such a site cannot seal before 7.1 s.

| Step, from the opening | Time |
| --- | --- |
| The spec | At most 0.3 s |
| The median site's release is recorded; the last | 0.8 to 1.1 s; 1.8 to 2.4 s |
| The median site's receipt; the last | 3.5 to 4.1 s; 7.3 to 8.6 s |
| The last region seals, most often the one of 133 sites | 7.6 to 8.7 s |
| A reader has the version | 8.7 to 10.2 s |

### Variants

One run each on the same layout. All included every eligible site, and kept every promise.

| Variant | Commit | Required worst round | Rounds |
| --- | --- | --- | --- |
| `main-control.json`: 16,384 values. A contribution cost its region 0.078 CPU seconds, against a required 0.06. | `e36c834` | 7 s | 6.0 to 6.5 s; the first **7.4** |
| The same without dropouts or faults | `e36c834` | 3.5 s | 3.2 to **3.52** s; the first **5.0** |
| 8 regional disks drop to 20 operations a second in round 2. That a leader's was among them is not confirmed. | `e36c834` | 15 s | 8.5 to 10.4 s; the first 11.0 |
| Every server capped at 1 Gbit/s | `e36c834` | 12 s | 11.1 to **12.7** s |
| `main-degraded.json`: real training, offline sites, 2 s outages, silent failures and a national failover | `e36c834` | 12 s | 10.4 to **15.9** s |
| `main-readers.json`: every site also fetches each version. The 99th percentile of `latest` was **0.9 to 2.9 s**, against a required 0.2. | `e36c834` | 20% longer | 10.7 to **14.1** s |
| `main-patient.json`: 20 rounds of real training under the [patient unit](../../docs/reference/patient-unit.md), without `wide_sums`, which makes gradient uploads 29% larger | `55ef682` | | 11.0 to 21.7 s; its two statistics rounds 20.9 and 32.5 |

### Idle servers

Over 2 minutes after the main job (`"idle_s": 120`), the 108 regional replicas together used 1.00 cores, the 5 national ones 0.09, and the key holders 0.002.
With one round's 290 CPU seconds, that extrapolates to **1,600 s** for a 20-minute period, against a required 1,500. No whole period was measured.

### Failing leaders

`failing-leaders.json` has 24 sites and 1,000,000 values. In one run of `84f9553` on 3 hosts of 8 cores, a round took 1.9 s without a fault, 3.8 to 4.2 s if a leader's
fsync hung, 4.1 to 4.5 s if its disk became slow, and 5.3 to 5.8 s if its links were capped.

## Figures of 0.1.0

The rest of this page has not been measured again since that release.

**The main job on one machine.** With all 127 processes on 32 cores, one run saved every round with every eligible site, in 104, 71, 54, 63 and 46 s. That misses the 60 s. The nodes alone used
5,770 CPU seconds, or 36 s of every core in each round, before the link proxies. At that overload a recovery took 1.1 to **6.1 s**.

### CPU for a contribution

One idle 32-core machine ran commit `974c043` and the tag `baseline` (`e81a203`) alternately, three times each. A cell is the median, with the worst in parentheses.
CPU is for whole processes, so it includes JIT compilation, readers and the checker's observers.

| `workloads/region.json`: 40 sites, unlimited links, 8 rounds | Required | Aim | Roofline | `baseline` | 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| Site CPU for a release, over 320 | 0.25 s | 0.10 s | 0.04 s | 0.61 s (0.65) | **0.20 s** (0.21) |
| Regional CPU for a contribution, three replicas, over 288 | 0.19 s | 0.09 s | 0.07 s | 0.58 s (0.59) | **0.156 s** (0.163) |
| Worst round, which is the first | | | | 10.2 s (12.3) | 5.0 s (5.1) |
| Bytes a value, up and down | | | | 2.52, 4.02 | 1.76, 0.69 |
| Regional peak memory | | | | 763 MiB (774) | 375 MiB (382) |
| National peak memory | | | | 558 MiB (565) | 455 MiB (493) |

| `workloads/tenth.json`: 140 sites under the main job's conditions | `baseline` | 0.1.0 |
| --- | --- | --- |
| Worst round | 25.1 s (25.6) | 11.6 s (11.6) |
| Worst `publish_s` | 1.7 s (1.7) | 0.8 s (0.9) |
| Regional CPU for a contribution | 1.09 s (1.11) | 0.29 s (0.31) |
| Worst recovery | 2.2 s (2.5) | 0.6 s (0.6) |

Both CPU aims are missed. The rooflines were measured for a payload of 10 MB. The rest is spread over TLS records, thread wake-ups, polls and JIT compilation:
see the profiles in [journal/performance/site-cost.md](site-cost.md) and [journal/performance/regional-cost.md](regional-cost.md).

A process that handles fewer contributions pays more for each, because less of its code is compiled.
A site in a process of its own, as in a hospital, used 0.63 s a release over its first 8 rounds and 0.26 s in rounds 25 to 32 (`--site-processes`, one run).

On 2 cores, `tenth.json` takes about 60 s a round. In one run its first round reached the 120 s deadline with 110 of 126 sites; the other three had all.

### Scale

One run each, with a regional failover. The first two ran on the 97 hosts, and the last on 13 hosts of 8 cores without added delay.

| Workload | Sites, regions, values | Worst round | Worst `publish_s` | Included | Peak MiB, regional and national | Bound by |
| --- | --- | --- | --- | --- | --- | --- |
| `main-readmission`: real training, stragglers at 4 Mbit/s | 1,400, 36, 4M | 31.9 s | 2.6 s | 100% | 393, 530 | A straggler's link, 20 s |
| `many-sites` | 6,000, 150, 4M | 65.8 s | 4.4 s | 99.99% | 357, 575 | Six replicas and 300 sites to a machine |
| `large-model` | 140, 4, 40M | 102.6 s | 15.5 s | 100% | 607, 1,073 | A straggler's link, 81 s |

Bytes and CPU at a site grow in proportion to the dimension. More sites [widen the modulus](../../docs/design/quantization.md): 6,000 need 2.01 bytes a value. A region's traffic grows with its own
sites, and the national leader's with the number of regions, since it receives each summary and sends it to two of its four followers.

### Endurance

One run each, on a shared machine. The first two ran `dc68445` on 8 cores, and were sampled every 20 s from `/proc` and `du`. Figures are for a role's largest process.

| Workload | Result |
| --- | --- |
| `soak`: 72 rounds at 4M values | From round 14 on, a regional replica stayed within 358 to 370 MiB and 210 to 234 descriptors, and a national one within 436 to 484 MiB and 195 to 198. Only the national disks grew, by 49 MiB a version. |
| `whole-budget`: 2,160 rounds at 16,384 values, 48 sites | Every round was saved, up to an epsilon of 3.00. The next two were refused with `BUDGET_EXHAUSTED`. AUC reached 0.63: 48 small sites at epsilon 3 are mostly noise. Regional memory levelled off at 340 MiB. From round 175 to the end, national memory grew from 274 to 324 MiB, and that of the process of 48 sites from 389 to 448. |
| `real-period`: 3 rounds, 20 minutes apart | Rounds 2 and 3 took 2.5 and 3.6 s after the idle time, with every site. With two readers polling, a national replica averaged 9% of a core and a regional one 4%. |
