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

## Moved from the manual at `c4378933`

The manual had the sections below until it was shortened. A figure without a commit was measured before that one.

## The patient unit

Held-out figures of `simulate` at epsilon 3, 20 rounds and default settings, in three or four runs at commit `9fdd8c85`; the rows marked * are from `362c0a8e`, before a change of the prior. The ratio is the mean predicted risk over the observed rate.

| Records | AUC | Pooled reference | Ratio | Calibration slope |
| --- | --- | --- | --- | --- |
| Diabetes 130, 48 sites | 0.675 to 0.678 | 0.678; 0.648 at the largest site alone | 0.92 to 0.93; pooled 0.95 | 1.06 to 1.09 |
| `vitals`: sodium, pH and temperature in clinical units | 0.722 | 0.722 | 1.03 | 1.00 |
| `control`: six categories | 0.672 | 0.673 | 0.99 to 1.00 | 0.99 |
| `rare_outcome`: a rate of 0.5% | 0.837 | 0.837 | 1.02 to 1.06 | 1.02 to 1.05 |
| `many_panels`*: 24 correlated panels | 0.712 | 0.706 | 1.03 | 1.03 to 1.04 |
| The same with 20,000 rows | 0.694 to 0.698 | 0.675 | 1.06 to 1.11 | 1.05 to 1.11 |
| `other_units`*: from 1e-10 to 1e9 | 0.719 | 0.719 | 0.99 | 1.00 |
| `u_shaped`* | 0.708 to 0.709 | 0.626 | 0.99 | 1.03 to 1.04 |
| `heavy_tails`* | 0.704 to 0.705 | 0.612 | 1.03 | 1.04 to 1.05 |
| `repeat_patients`*: up to 150 rows each | 0.676 to 0.677 | 0.660 | 0.98 to 1.00 | 0.99 to 1.04 |
| `many_categories`*: twice 3,000 | 0.663 to 0.664 | 0.662 | 1.01 | 1.05 to 1.07 |
| `nearly_separable` | 0.991 | 0.991 | 1.00 | 1.06 to 1.07 |

The generated tables have 200,000 rows at 8 sites unless stated, and come from `testing/regression/quality/model_quality.py`. Their reference is scikit-learn's logistic regression on the pooled
records, which is linear in each number. The method's constants were chosen on the first six rows and the last.

A public rotation spreads each sum over the values, so smaller classes give smaller uploads. With 1,400 sites, epsilon 3 and at least 2^20 values:

| Mean `max_patients` | 5,000 | 20,000 | 80,000 | None declared |
| --- | --- | --- | --- | --- |
| Bytes a value, 20 rounds | 2.25 | 2.5 | 2.75 | 3.125 |
| Bytes a value, 2,160 rounds | 2.125 | 2.125 | 2.375 | 2.75 |

The noise is at most 1.035 times what the guarantee needs. It is more only where no 31-bit modulus suffices, as for 1,400 undeclared sites, 20 rounds and under about 21,000 values.

## Comparison with pairwise masking

All figures are for Nareva 0.1.0, 40 sites and 4,000,000 values, on a 32-core AMD EPYC virtual machine with Java 25 and data directories on
its disk. A cell is the median of three runs, with the worst in parentheses. Nareva and the complete graph ran alternately.

### The pairwise implementation

```sh
experiments/run org.nareva.experiments.pairwise.PairwiseMain WORKLOAD [--neighbors 10]
bin/nareva bench WORKLOAD --report report.json
```

It reads a workload with one region and no faults, and prints a report. It shares Nareva's
clipping, noise, bit width, model download, server step, gRPC transport with mutual TLS, JVM options, link shaping, site
timeout, stragglers and dropouts. Each sum is checked against the listed sites' releases with a secret linear fingerprint.

| Exchange | A site sends | The server continues after |
| --- | --- | --- |
| 1 | Two signed X25519 keys, while the model downloads | Every live site |
| 2 | Shares of its self seed and masking key, under AES-GCM, for each neighbour | Every live site |
| 3 | Its release plus AES-256-CTR masks, modulo a power of two | Every live site |
| 4 | A signature on the list of survivors | 27 of 40 |
| 5 | For each neighbour, a share of one of its two secrets | The first sufficient set |

The threshold is 27 of 40 on the complete graph, and 6 of 11 with 10 neighbours. The sparse graph follows from the key list,
which the server can influence, so it assumes a server that follows the protocol.

| | Pairwise | Nareva |
| --- | --- | --- |
| Server processes in these runs | 1 | 3 regional, 3 national, 7 key holders |
| Replication, fsync, failover | None: a server crash loses the run | Uploads and models are on a majority of disks |
| Privacy ledger, resumable transfers, audit record | None | Yes |
| The region's server learns | The region's sum | Nothing |
| The server buffers in memory | Every unfinished upload | Chunks, on their way to disk |
| Key agreement | X25519 | X-Wing, a post-quantum hybrid |
| Mask security | AES, in a published protocol | Ring-LWE, in a composition with no outside review |
| Other parties needed | None | 5 of 7 key holders |

With one region, the region's sum is the published sum. With many, noise that is calibrated to the national total does not
protect it, so pairwise masking would need more noise or a second layer.

### Limited links

`experiments/workloads/dropout-10.json`: 100 Mbit/s, 30 ms, 2 sites at 10 Mbit/s, 4 dropouts after masking, 3 rounds,
complete graph, commit `d56212c`, on an idle machine. No round was refused.

| Design | Worst round, s | Site CPU, s | Regional CPU, s | National and key holder CPU, s | Bytes a value, up and down |
| --- | --- | --- | --- | --- | --- |
| Pairwise | 9.07 (9.15) | 62 (67) | 15 (15) | | 1.756, 0.553 |
| Nareva | 9.32 (10.26) | 32 (39) | 26 (38) | 38 (47) | 1.758, 0.557 |

CPU is the total for three rounds, and much of it is JIT compilation. The JVM options were tuned for Nareva's code, which favours its sites.
A straggler's link accounts for about 8 s of a round.

`dropout-0.json` and `dropout-30.json` were measured with larger payloads (journal). At 0, 10 and 30% dropout, pairwise masking
took 0.2, 0.4 and 0.7 s after the last upload, to expand 40, 180 and 364 masks. Nareva's time does not depend on the dropouts.

### Refused rounds

These runs use `"dimension": 2048`, because the outcome does not depend on the length.

| Dropouts | Complete graph | 10 neighbours | Nareva |
| --- | --- | --- | --- |
| 4 after masking | None, above | 0 of 50 | None, above |
| 12 after masking | None, above | 27 of 50 | None, above |
| 4 after masking, and 12 more after their upload | 5 of 5 | Not run | 0 of 5 |

### CPU and Flower

`workloads/region.json`: unlimited links, 4 dropouts after masking, 8 rounds, commit `fae493b`. Flower ran one round in each
run. Other work held the machine's load average between 60 and 173, which inflates CPU times and makes wall times useless.
The Java rows have 20-bit payloads; performance.md has Nareva's current cost.

| Design | Site CPU, s | Server CPU for a contribution, s | Server peak, MiB | Up + down for a site, MB |
| --- | --- | --- | --- | --- |
| Nareva | 0.33 (0.34) | 0.28 (0.30), three regional replicas | 421 (436), one replica | 10.0 + 2.8 |
| Pairwise, complete graph | 0.31 (0.35) | 0.10 (0.11) | 734 (737) | 10.0 + 2.7 |
| Pairwise, 10 neighbours | 0.29 (0.29) | 0.08 (0.08) | 722 (735) | 10.0 + 2.7 |
| Flower SecAgg+, complete graph | 1.59 (1.62) | 0.50 (0.53) | 1,344 (1,346) | 32.0 + 16.0 |
| Flower SecAgg+, 10 neighbours | 0.56 (0.57) | 0.18 (0.19) | 1,359 (1,361) | 32.0 + 16.0 |

Nareva's national tier and key holders use another 10.0 s (10.5) a round, which all regions would share; the other designs'
figures already include their model step. Flower's sparse server uses about as much CPU as Nareva's three replicas now do together.

The Java figures are whole-process totals over 288 contributions, without start-up. They include TLS, JIT compilation, the
random trainer and the 32 releases that were dropped. Nareva's also include the history's observers and two readers. The
pairwise processes spend about 0.6 s of their start-up on warming up AES.

### How Flower was measured

The source is `flwrlabs/flower` at commit `77068b8`, a development snapshot of 1.30.0, on Python 3.12, NumPy 2.5.4, protobuf
6.33.5 (upb) and cryptography 50.0.2. Two imports that this path never calls, `iterators` and `grpc_health`, were placeholders.

1. One process runs one round of the unmodified `SecAggPlusWorkflow` with `FedAvg` and its default quantization. `num_shares`
   and `reconstruction_threshold` are 40 and 27, or 11 and 7. The 11 include the site itself, so it has 10 neighbours.
2. A second process passes each message to `secaggplus_mod`, with one context for each site. The model is one `float32` array,
   and a site returns a uniform random update. Four sites, drawn again in each run, mask their update and never reply.
3. The grid serializes each message with `message_to_proto` and sends it through a pipe. Bytes are the lengths of these messages.
4. CPU is process time, without imports, the pipe and the drawing of updates. Memory is the server's peak resident size.
5. The result is compared with the survivors' mean. The largest error was 1.4e-6, from quantization.

That leaves out TLS, Flower's SuperLink and its object store, disk and noise, so Flower's figures are lower bounds. Its masks
come from NumPy's `RandomState` with a 32-bit seed; those of both Java designs come from 256-bit or lattice keys.

## The search for a faulty site

| Faulty sites among 1,400 | Dropouts | Refused rounds: mean, most | Rounds until barred: mean |
| --- | --- | --- | --- |
| 1 | 0% | 10.0, 11 | 20 |
| 1 | 10% | 9.8, 11 | 20 |
| 1, in 30% of its rounds | 10% | 9.4, 11 | 80 |
| 3 | 0% | 34.2, 81 | 60 |
| 3 | 10% | 35.3, 74 | 64 |

These are 200 seeds each of `FaultSearchTest` (`-Dsearch.seeds=200`): the real rules on simulated outcomes, with 36 regions, `min_sites` 700 and a limit of 108. No run paused or barred an honest site.

## A replica's storage

At 4,000,000 values and 1,400 sites, a packed aggregate has 5.0 MiB and a manifest 0.6. Checkpoints add 0.5 MiB a version. Version 0 and the cache take 78 MiB, and up to about 60 more after reads of old versions.
At 110,000,000 values and 8 sites under the hospital unit, a version takes 153 MB, and checkpoints add 17. The cache takes about 18 bytes a value, and must fit a quarter of the free disk.
These figures are from a 32-core AMD EPYC virtual machine, on loopback and a disk that writes 1.8 GB/s, with files in the page cache:

| Figure | Result | Method |
| --- | --- | --- |
| A data directory for each of 80 versions | 6.9, 7.3 and 8.3 MiB | `du` at three replicas after `nareva bench` with `{"regions": [8], "rounds": 80, "regional_replicas": 1, "budget_rounds": 2160, "epsilon": 3}`. The last had just served every version. |
| Weights after the longest replay, 32 steps | 1.1 to 1.3 s as a process's first; then 0.6 s | `curl` of versions 64 and 32 at each of those replicas, restarted. Their manifests list 8 sites. |
| Rebuilding a wiped replica with the files of 500 versions, 3.2 GB | 5.9, 5.9 and 9.3 s | `RebuildTimingTest` with `-Dnareva.rebuild.measure=true`: the replication layer alone, which meanwhile commits a summary every 250 ms, each within 93 ms. |

`HistoryAllocationTest`, with `-Dnareva.history.measure=true`, checks that neither idling nor a round costs more at 2,000 versions than at 100. A snapshot holds every record: 0.9 MB there.

## The audit

An audit downloads each new version's inputs once: 5.9 MB at 4,000,000 values and 1,400 sites, or 49 MB for a version of format 1.
Up to 8 versions are verified at once, so memory does not grow with the history, and the temporary directory holds at most 9 versions.
`bin/nareva` gives the audit a heap of 800 MiB. A supplied model needs no more at any size. A built-in optimizer, or a version of formats 1 to 4, asks for more above 40,000,000 values, through `NAREVA_JAVA_OPTS`.
In a terminal, the audit shows a progress bar, as do `backup` and `restore`.

| 500 versions of 1,400 contributions, 4,000,000 values | Elapsed | CPU | Peak resident memory |
| --- | --- | --- | --- |
| From version 0, three runs | 29.8 to 32.4 s | 224 to 235 s | 1,133 MiB |
| Again, with no new version | 2.0 s | 4.9 s | 195 MiB |

The machine was a 32-core AMD EPYC virtual machine, with files in the page cache. The 2.9 GB of downloads would take 24 s at 1 Gbit/s, and 4 minutes at 100 Mbit/s.

This command generates that history, serves it on loopback, and times the audit with GNU `time`:

```sh
./mvnw -pl audit -am test -Dtest=LargeAuditTest -Dsurefire.failIfNoSpecifiedTests=false -Dnareva.audit.measure=true
```

## Signing a long history

With 2,000 records, a restarted replica was ready after 4.9 to 5.5 s, and served version 0 within 32 ms of that. One reader then verified all 2,000 in 4.5 to 5.0 s.
These are three restarts on loopback and disk, on a shared 32-core AMD EPYC at a load average above 100:

```sh
./mvnw -pl cli -am test -Dtest='DerivedVersionsTest#restarted*' -Dsurefire.failIfNoSpecifiedTests=false -Dnareva.signatures.measure=true
```

## The privacy report's estimates

For comparison, one site of 8 under `nareva up --site-processes`, with 4,000,000 values and 400,000 records, was measured with `ss -ti`
and `/proc` over 5 rounds. In a round it sent 7.03 MB, against an estimate of 7.02. It received 2.6 MB on average, against 16.1, because the
built-in model is sparse. The highest peak resident memory of the 8 sites was 347 MB, against 588. In an earlier run, an idle site
exchanged about 370 bytes a second, packet headers included.

## Fault campaigns

In one run of `leader-recovery` on seven 8-core AMD EPYC virtual machines, the 6 recoveries took 0.5 to 1.2 s.

`workloads/review/` has 23 more: disks lost while a bare majority holds a receipt or version, relays that fail in mid-upload, outages past
the deadline, whole-group restarts, key holder restarts, and ledgers lost at the cap. Its `check_history.py HISTORY` is a second checker that
excuses no fault, so it reports the limits above in `long-regional-outage`, `forwarded-shares` and `corruption-and-failover`.
The review lists the evidence and the gaps for each promise.

A workload has 1 to 3 regions of 7 to 18 sites, groups of 1, 3 or 5 replicas, 3 to 5 rounds and about 8 faults, which may
overlap. Most payloads have 0.5 to 3 MB, and 8% of workloads use 4M values. Links, stragglers, dropouts, the trainer and
the privacy settings vary too. A fifth of the workloads force one round to be refused, through dropouts or the loss of three
key holders. A seed passes if no promise is broken, every fault fires, every other round is saved, and the last round, in
which no fault starts, includes every eligible site.

Without `--outages`, the generator leaves out what may legitimately stop training or skip a trigger:

- Disk losses and corruptions in one round that affect a majority of a group.
- A replica that stays down while others restart, unless a majority remains; see the fence.
- Faults on a third key holder, and site outages that could last into the last round.
- Outages over 12 s, other than permanent ones. Runs are too short for a Raft snapshot, which `rolling-wipes` and `SnapshotTest` cover.

On commit `84f9553`, 40 seeds from 23 to 70 ran on 3 machines of 4 cores each. All passed, with 347 faults. So did `rolling-wipes` and all of `workloads/review/` on `e36c834`.
The longest campaign, of 268 seeds, ran on 0.1.0. There, a group committed again within 3.4 s of a single leader fault during uploads, and within 23.3 s of overlapping faults.
performance.md has the failovers at full size.

### Outages

```sh
bin/nareva bench campaign --outages --count 8 --output results
```

These workloads aim at P8 and P9. Each has 3 or 4 regions and one outage that starts in round 2. The last round must be saved with every site.

| Seed modulo 8 | Outage |
| --- | --- |
| 0 | Three key holders, or most regions, are down for 45 s. |
| 1 | The national group restarts, often with all regions and key holders. One region and up to 2 key holders stay down. |
| 2 | A group is restored from one replica's backup, which may lag or be old. A region may stay down. |
| 3 | A leader is cut off from another tier, from 3 key holders or sites, or from one port of its peers. |
| 4 | A leader's disk hangs or is slow, or its link is capped. |
| 5 | One or two whole regions are killed, paused or cut off at any step. They stay down, return, or flap 3 times. Every round must have every site. |
| 6 | A whole group crashes, and one of its replicas stays down. |
| 7 | A third of all sites go offline, and return at one instant. |

On 3 machines each, 24 seeds passed on `84f9553`, and 21 others on `e36c834`; none failed.

### Separate machines

`workloads/external-faults.json` ran on 11 hosts with `--external-faults`, on commit `974c043` of 0.1.0, while the machines were made to fail:

- power losses that drop unsynced writes, on all sites, all regional replicas and all national replicas;
- leaders of both tiers partitioned from only their children, or only their upstream;
- two one-way partitions, and clocks three hours fast and slow;
- a regional and a national machine destroyed and replaced by empty ones;
- disks limited to 50 operations a second, and full disks on single hosts, on all regional hosts and on all national hosts.

Neither checker had a finding, and all 70 rounds were saved with every eligible site.
So were all 70 of a second run, with 24 power losses at random times; two of those hit whole regions in mid-upload, and restarted uploads.
On `dc68445`, a third run with fewer faults passed, and so did the 23 workloads in `workloads/review/`, each on 3 hosts.

## Before combined summaries

Commit `95bf2678` ran them on [97 hosts](../../docs/benchmark.md#several-hosts): 5 national and 20 site hosts of 8 cores, and 72 regional hosts of 4. All that a national host sends is delayed by 20 ms, and a regional host by 1 ms.
The network is a user-space tunnel that uses the machines' cores. The machines' speeds differ by up to a factor of 2, and the slowest decides a round. Every round included every eligible site.

| Workload, with a period of 25 or 30 s | Required | Rounds, s |
| --- | --- | --- |
| `main.json`, two runs | 9 s | **11.3, 11.1, 11.3**; **11.5, 10.5, 9.7** |
| The same on slower machines | 9 s | **19.7, 14.0, 13.9, 13.8, 17.4** |
| `main-degraded.json`, on those | 12 s | **19.8, 17.2, 15.5, 13.8, 14.1** |

In the first two runs, a contribution cost its site 0.20 to 0.21 CPU seconds, and its region's three replicas 0.21 to 0.22. A site moved 6.1 MB a round. Peak memory was 336 MiB for a regional replica, and 661 for a national one.

Each run had an otherwise idle AMD EPYC machine of 32 cores. Commit `7b66b207` and 0.4.3 ran the first 2 rounds of `main.json` alternately, with its period of 60 s. The machine is saturated throughout a round.

| Figure, for each of three runs | Required | 0.4.3 | `7b66b207` |
| --- | --- | --- | --- |
| Worst round, s | A third | 70.3, 65.5, 72.5 | **43.1, 40.3, 48.1** |
| CPU of all nodes, s | Half | 2,760, 2,738, 2,817 | **1,592, 1,513, 1,577** |
| Of that, regions | | 1,555, 1,588, 1,651 | 802, 761, 796 |
| Of that, sites | | 1,018, 958, 962 | 570, 545, 565 |

Part of that gain is the benchmark's: its dropped sites no longer keep connecting.

| Figure, for each of three runs | Commit | Required | Measured |
| --- | --- | --- | --- |
| `tenth.json` with 3 rounds and a period of 14 s, worst round | `bc16441b` | 8 s | 7.34, 7.32, 7.39 s |
| `region.json`, a site's CPU for a contribution | `bc16441b` | 120 ms | **168, 167, 173 ms** |
| `overload.json`: 5,004 sites, started on 32 cores and then limited to 14, worst round | `880f5029` | 30 s | **83, 62, 51 s**, each the first; later rounds 26 to 75 s |
