# Overload: the disk, false failures, and what gained nothing

## Problem

`overload.json` on 14 cores must take at most 30 s a round, with no move to a standby. **The time is missed, and no change below shortened round 1.**

**Method.** `bin/nareva bench workloads/overload.json` on an otherwise idle virtual machine with 32 AMD EPYC cores and one ext4 disk. The processes started with `-XX:ActiveProcessorCount=14`, and were pinned to 14 cores as round 1 opened.
Profiles are from async-profiler, of 13 regions on 5 cores of a shared Xeon.

| Alternating runs | Round 1, s | Round 2 | Round 3 | CPU of all nodes, s |
| --- | --- | --- | --- | --- |
| 0.5.0 | 50.1, 42.8, 52.7 | 30.8, 36.4, 30.0 | 26.8, 29.3, 28.5 | 1,392, 1,483, 1,319 |
| 0.6.0 with every change below, also the reverted ones | 49.2, 49.1, 48.4 | 38.2, 32.3, 36.3 | 28.1, 27.2, 32.7 | 1,413, 1,429, 1,527 |

All six included every site, wasted no release and moved no region. In the second row, the cores waited 221, 3 and 45 s for their host. The code after the reverts was not run at full size.

## Two limits

| Round 1, one run each | s | CPU, s | Threads that wait for the disk |
| --- | --- | --- | --- |
| On the disk, before the pause of the probes | 47.4 | 659 | About 1,200 |
| The same, if a site keeps its workspace until its payload's fsync ends (not kept) | 46.9 | 661 | About 520 |
| On tmpfs | 34.5 | 504 | None |

**The disk.** A round makes about 300,000 block writes, 60 for a contribution, and the disk completes 8,000 to 12,000 a second. That alone takes 25 to 35 s. A site's fsyncs are those of its payload, ledger, high-water mark and receipt, and each backs a promise.
Up to 400 threads waited in `rename`, probably the regions' moves from `uploads`, which take one lock for the whole file system. A prefix in its final directory would avoid that, and was not tried.

**The CPU.** Without a disk, a contribution costs 101 ms in round 1, and 30 s allow 84. Cryptography, kernels, TLS, sockets and files take about 16 ms on the Xeon, so the limit is near 6 s. The rest is flat:

| Part | Share of round 1 |
| --- | --- |
| Compilers, linking and class loading, in one cold JVM for each region and for each 200 sites | 31% |
| Nareva's own handlers, policies and state | 16% |
| gRPC and thread wake-ups, for about 190 TCP segments a contribution, the proxies' included | 18% |
| The benchmark's observers, runner and proxies | 9% |

Only a rehearsed round at start-up would remove the first row from round 1. It saves no CPU time, and was not built.

## Live regions were moved

An earlier run had 9 moves in two rounds, and 1,256 sites waited for grants because their region's disks seemed hung. On 7 cores there were 77 moves.

| Cause | Change | Test |
| --- | --- | --- |
| Any operation of 10 s withdrew the region, however slow the others were. | The timeout is ten times the slowest operation that has completed in the last 30 s, between 10 and 40 s. One that was overdue does not count. | `WorkMonitorTest` |
| The disk probe timed 24 file operations as one. | Each has its own timeout. | None |
| A region moved after 6 s, however late the others' reports were. | It waits 30 times the median delay beyond 250 ms more, up to 24 s. A single common delay is forgotten within 6 s. | `AssignmentPolicyTest` |

The five later runs on the disk had no move. Nor had 0.5.0's three, so that is weak evidence, and 7 cores were not tried again. A real hang on a disk that is already slow is now found up to 30 s later. The factors were chosen, not tuned.

Two federations at once on that machine, with 1,310 s of waiting for the host, finished no round. A national replica of each exited with status 1. Their logs were lost, so the cause is unknown.

## Attempts

| Attempt | Result | Kept |
| --- | --- | --- |
| A process verifies a spec once for all its sites, and `Shamir` reduces each sum once | The sites' signature checks fell from 2.6 to 1.2 s of 55 | Yes |
| A process of over 32 sites pauses its disk probes while it writes releases | Removes 100 probes a second, a quarter of the sites' time in fsync. Not timed alone. | Yes |
| While most sites still train, a region spaces its log entries and headers by up to 400 ms, its policy by 100 ms and its shares by seconds | Regions 99 to 95 s, national 39 to 37, key holders unchanged, in single runs of 13 regions. Nothing at full size. | No: it delays grants |
| No C2 for a site's messaging packages, and rarer notifications of a region's counters | An estimated 1% each | No: a list of packages can hide a loop from C2 |

The wrong guess was that the scaled copy has the same limits. It had the whole disk for a third of the sites, and even 5 regions on one core moved no region.

## The cost of 0.6.0's fixes in a round

Of 204 profiled CPU seconds of the servers: the index of the files on disk about 1 s, the watermark's calls 0.2 s at their callers and 0.5 s at the key holders, and the exchange of readers 0.1 s without its handshakes.
The probe's empty files and `CopyAuditor` each had under 0.02 s. None was changed for its cost.
