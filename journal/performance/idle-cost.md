# The cost of an idle server, and what remains of Ratis's

## Problem

A deployment is idle for 99% of a period, and a server then used 4 to 24% of a core. On these virtual machines one wake-up of a thread costs 60 to 130 microseconds, and a gRPC call in a cold JVM about 1 ms. So the
count of wake-ups matters, not the work in each.

## Changes

Per-thread CPU from `/proc/PID/task/*/schedstat` over 20 to 30 s, shortly after the last round of a small federation, on 4 shared cores. Percent of a core, one sample each.

| Change | Before | After |
| --- | --- | --- |
| The JVM's monitor deflation and service thread run every 30 s | 0.03 | 0.004 |
| No G1 refinement thread at the national tier | 0.10 to 0.19 | 0 |
| The native heap is trimmed every 20 s instead of 2 | 0.04 | 0.008 |
| Rosters are exchanged on events; with no timer on idle connections, and half the regions: a national follower's event loops and handlers | 1.4 | 0.26 |
| A key holder, in all | 0.28 | 0.05 |

Raft's heartbeats slow from 250 ms to 1.5 s, and deadlines replace the ticks of the monitor, the failover thread and each connection. That was not sampled before the change; afterwards those threads take 0.1 in a follower.
A regional follower then used 0.55 in all, and a leader with 24 sites 1.0. Connections are since pinged every 45 s instead of 15, which was not measured alone.

Slower heartbeats would gain at most 0.05. Ratis's election timer is fixed at the start and must exceed them, and it is the fallback after a split vote.

## JIT options

Four regions of 39 sites, 16,384 values, 5 rounds, alternating on an otherwise idle 32-core AMD EPYC; ranges of 3 runs.

| Option | CPU before, s | After | Verdict |
| --- | --- | --- | --- |
| Lower C1 thresholds (`Tier3InvocationThreshold=30` and four more), regions | 39.7 to 41.4 | 39.7 to 41.4 | Dropped: no gain, and 15 MiB more |
| The same, national | 31.2 to 31.6 | 32.7 to 34.6 | Dropped |
| `TieredStopAtLevel=1`, key holders | 37.3 to 39.7 | 18.7 to 19.5 | Its latency at 1,400 sites was not measured in this run |

Netty zeroed each new chunk, which made it resident. Without that, the peak RSS in a region of 39 fell from 304 to 275 MiB at the leader, and from 220 to 197 at a follower (one run each).

## Ratis

It stays, through its public API. No other library was measured: a change would need a new log store and a migration of stored logs, and the fence would still be ours.

| Was | Is |
| --- | --- |
| Ratis's monitor held around a proposal, a read index and an acknowledgement | `preAppendTransaction` checks the term. A read is confirmed for its term anyway. Votes and acknowledgements share our own lock. |
| `setSnapshotIndex` lowered a match index | The appender keeps its own. Ratis's stays high, as it does until a rollback is noticed, and the fence covers that. |
| A gate that reopened after 250 ms kept two threads from writing `raft-meta` | It is closed from a granted pre-vote or a forced start until the candidacy ends. |
| An emptied `raft-meta` is rewritten | Unchanged. Ratis refuses to open the directory, and an old copy of the file could name a term below the log's last. |

Ratis's apply thread polls every 100 ms, and its pause monitor at best every 500 ms (300 by default, as in these samples). They cost 0.2% of a core in each replica, or about 270 s of a 20-minute period of the main job.

Two faults were found on the way. If `apply` throws while the server closes, Ratis's apply thread spins and the close never ends; a failed future avoids that. And once elections started within milliseconds,
a follower could stand against a peer that had just raised its term, or use a poll from before the new leader's first entry. A poll now ends with any change of the log position.
