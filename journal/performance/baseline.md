# The baseline

The first complete system is commit `e81a203`, tagged `baseline`. Later speed is measured against it.

Three runs of each command, alternately, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB and a virtual disk.
Every run passed the history checker.

## `bin/nareva bench workloads/region.json`

288 contributions in 8 rounds. CPU is the report's `cpu_s`, so it includes JIT compilation and the checker's observers.

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Round 1, the worst (s) | 10.9 | 9.5 | 10.5 |
| Round 8 (s) | 4.5 | 4.6 | 4.7 |
| Worst `publish_s` | 1.9 | 2.0 | 2.1 |
| Site CPU for a contribution (s) | 0.65 | 0.66 | 0.63 |
| Regional CPU for a contribution, three replicas (s) | 0.58 | 0.55 | 0.59 |
| Regional replica's peak memory (MiB) | 766 | 751 | 734 |
| Bytes a value, up and down | 2.52, 4.02 | 2.52, 4.02 | 2.52, 4.02 |

A wrong guess: warm microbenchmarks of the same steps had added up to 0.14 to 0.2 s at a site and 0.16 to 0.21 s in a region. The
whole system used three times that.

## `bin/nareva demo`

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Wall time after the build (s) | 68 | 72 | 63 |
| AUC of version 1 | 0.661 | 0.664 | 0.674 |
| AUC of version 5 | 0.711 | 0.714 | 0.710 |

AUC rose in every round of each run, and no process was left. Pinned to 2 cores of a busy machine, a commit shortly before passed in 408 s.

## Other runs, on a machine with a load average near 100

`workloads/tenth.json` saved 4 of 4 rounds with every eligible site, in 24 to 27 s a round. The Diabetes 130 example reached a
held-out AUC of 0.656 at epsilon 8 through the real cluster, against 0.639 for one site alone and 0.677 pooled.
