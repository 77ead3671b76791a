# Leader health: one rule, and trials only when work is overdue

## Problem

Two monitors made a leader step down: one for a list of partitions, one for a latency probe. Five cases got past both. With a slow disk the leader stayed for 40 to 65 s. With a hung disk it stayed for good, because the
deciding thread ran the probe. At 20 kB/s the probe failed, which counted as inconclusive. Nothing checked the peers' API ports, over which the leader also asked its question. And stepping down
named no successor.

## Options

| Option | Verdict |
| --- | --- |
| Step down after a fixed timeout | An outside outage or an overloaded machine would cause elections without end. Not built. |
| Peers report their recent times for real work | A follower does no upstream calls, and one of them stores no payloads. A stuck leader gives them no work to time. Not built. |
| Every replica probes all the time | It was a part of the idle cost. |
| The leader tries its steps when work is overdue, and then has its peers try | Chosen. [reachability.md](../../docs/design/reachability.md#leader-health) has the rule. |

The deciding thread only reads the elapsed time of a trial, so a trial that never returns is the clearest evidence instead of none. The question travels over the Raft port. Ratis's own
transfer needs no write at the old leader.

## Wrong guesses

- **"The same trial on two replicas is a fair comparison."** The leader carries the load. In a cold first round on 4 shared cores, a healthy leader lost the copy trial, which then ran on the virtual threads that its handlers also use.
  Trials now have platform threads, and that step needs 100 ms and 2.2 s instead of 60 ms and 1 s. Three later runs had no such transfer. The other guards against load (a copy's share of the link, the 32 MiB/s, the
  cooldown) are reasoned, not measured one by one.
- **"A cooldown after every transfer prevents oscillation."** After two transfers no peer was eligible, and a leader with 450 ms fsyncs stayed. Now it applies only if the step is fine again without the load.
- **"A failed call to a leader means that it is unreachable."** The first call after any change of the remote leader failed. So national peers looked worse than a leader with a hung disk, and the transfer took 4 to 7 s.
- **"A change signal means progress."** It is also raised without a commit, and a cut-off leader stayed for 15 s.
- A leader whose disk hangs before its first commit cannot transfer at all. It now stops its heartbeats after 2 s.

## Results

One region of 24 sites, 1M values, and a leader whose fsyncs hang for 10 s. Both commits alternated 3 times on an otherwise idle 32-core AMD EPYC. Round times in seconds:

| Commit | No fault | Regional leader hangs | National leader hangs |
| --- | --- | --- | --- |
| `454980b`, the two monitors | 2.1 to 2.7 | 12.0 to 12.4 | 11.9 to 12.2 |
| `963fdb2`, the rule | 1.6 | 3.4 to 3.5 | 3.0 to 3.9 |

`workloads/failing-leaders.json`, one run on 4 shared cores of an AMD EPYC, so the times are only indicative. A round without a fault took 2.4 to 2.7 s.

| Fault of the leader | Round, s |
| --- | --- |
| Hung fsync: regional; national after the seal; national after the save | 4.8; 4.8; 5.0 |
| Each fsync takes 450 ms: regional; national | 3.9; 5.2 |
| Regional links at 10 Mbit/s; at 20 kB/s | 5.4; 5.7 |
| Paused while idle, 0.5 s before the opening is due: national; regional | 4.7 from the due time; 5.5 |

The longest gap between two answers to `latest` in that run was 3.8 s.

The rule has more code than the two monitors that it replaces: 800 lines against 490.
