# Failover under load

## Problem

A group must commit again within 5 s of losing its leader. In `main.json` on separate machines, 4 of 25 failovers took 5.4 to 6.5 s.
Separately, a replica with an empty disk voted and answered before it had fetched the payloads of a snapshot.

The figures below are from `large-region.json` (133 sites) with a fault at 30 acceptances in several rounds, on 7 AMD EPYC virtual
machines with disks, whose network runs through tunnels on their own cores. Speeds varied by up to a factor of 2 between machines.
The three regional machines had 4 cores in the first cluster and 8 in the second.

## Causes

1. **The election.** Ratis's timer sleeps a whole timeout before it looks at the last heartbeat, so it fired after 1.2 to 2.2 s.
   A follower with a shorter log could stand first, and be refused.
2. **The backlog.** A follower fetched every entry's payload inside the append, even for committed entries, and held the log's lock
   meanwhile. The new leader's first entry waited behind all of them. The earlier guess was right, but this was only about half of the time.

## Options

| Option | Result |
| --- | --- |
| Bound the slower follower's backlog | Not built: the slowest follower would pace every upload. |
| Drop the payload check from appends, since the leader proposes only after a majority has fsynced | Unsafe: a holder can be wiped between the push and the commit. `verification/payloads.pml` finds a commit without a majority of copies. |
| Skip the check for committed entries only, and acknowledge a prefix instead of waiting | Chosen. |
| Shorter Ratis timeouts | Not built: a replica on 2 loaded cores stalls for up to 0.9 s. |
| Poll the peers after a missed heartbeat, and select one successor | Chosen. A refused connection also tells a dead leader from a slow one. |

## Measurements

`recovery_s`, of every failover that was run. Payloads shrank from 11 to 7 MB before the builds marked *, through other work.

| Build | Cluster | Killed | Paused | Cut off |
| --- | --- | --- | --- | --- |
| Before | First | 2.7, 3.0, 3.5, 3.9, 4.9, 5.2 | | |
| Both chosen options, alternating with the above | First | 0.5, 0.6, 0.6, 0.6, 0.7, 0.9 | | |
| With the [relay](../performance/payload-relay.md) | First | 0.6, 0.6, 1.4 | | |
| The five variants of that entry | Second | 0.5 to 0.8 in 13 runs; 2.0; 2.7 | | |
| Before | Second | 1.5, 1.6, 2.4 | 2.6, 3.3, 3.9 | 2.4, 2.9, 3.1 |
| With fixes 1 and 2 below | Second | 0.7, 0.8 | 1.4, 1.4 | 1.1, 1.4 |
| With fix 3 * | Second | 0.7, 0.7, 0.7 | 1.2, 1.3, 3.8 | 1.1, 1.1, 1.1 |
| Before | Second, one machine at 400 Mbit/s | 1.3 | 4.2 | 5.8 |
| With fixes 1 and 2 * | The same | 0.6 | 4.1 | 2.8 |
| With fix 3 * | The same | 0.6, 1.3 | 1.5, 1.6 | 1.2, 2.0 |

The two options were not timed apart. In the first cluster's logs, the election's start moved from about 1.7 s to 0.38 s after a kill,
so the poll gains about 1.3 s and the append rule the remaining 1 to 3 s.

## What failed

1. **A split vote (2.0 s).** Two followers stood in the same term. The probable cause: their rank included a count of missing payloads, which could fall between
   two polls. It is now counted once for each silence.
2. **A slow first commit (2.7 s).** The fetch for an uncommitted entry could wait up to 3 s for a relay, and queued behind other relays.
   It now waits 300 ms and has its own permits, and relays end with their term.
3. **A slow follower (4.1 s).** Queued relay chunks were still sent after the term had ended, and 64 MiB could be uncommitted; now 32 MiB.
   The next acceptance came 2.7 and 8.1 s after the new leader, because 90 resumed uploads shared the link equally. With the smallest
   backlog first it took 1.2, 1.4 and 4.5 s. Without a slow machine it took 0.3 to 0.7 s.
4. **Overlapping faults.** Rounds became so short that a leader was paused 2 to 4 s after the previous fault's replica had been restarted.
   Two of three replicas are then out until that one has started, or, if it has no mark yet, until the pause ends. This is the probable cause of the
   3.8 s above, and of 6.6 s in one run of `leader-recovery.json`, which failed its limit; the replicas' logs were not kept.
   With `period_s` 8, which keeps a group's faults apart, its six failovers took 0.5 to 1.2 s in one run. The workload now has that
   period, with the same faults, seed and limit. A model that did not write the change checked it.

## Catching up before a vote

Waiting for every payload would deadlock in two ways: on a payload that no replica has, and on a stale state whose payloads were deleted
by entries that only a leader can deliver. So the fetch needs no leader, and ends when no answering peer has what is missing, provided that a
majority answers. It checks that files exist and does not hash them, so a restart with thousands of versions reads none.
`SnapshotTest` passes with `-Dnareva.payloadCount=3000`. The price: a group of three that loses its leader during such a fetch waits for it.
