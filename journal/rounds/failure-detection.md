# Default timeouts

## Problem

`site_timeout` and `check_in_window` defaulted to 60 s, while `bench` used 5 s. One offline site held the spec for 60 s, so a full-size round with the product's
defaults and three offline sites took 130 s. A region that was down held every round until the deadline and its grace, 18 minutes.

## Round time against lost releases

`OutageSweep` runs the real `FailureDetector` and `RegionalPolicy` in simulated time, with 400 seeds for each point. A region has 40 sites, each of which needs
2 to 3 s for its receipt. Four drop out. One has an outage that starts at a uniform time before its receipt, and then takes 0 to 1 s to reconnect; that time is an assumption.
No straggler delays the seal, which is the worst case for inclusion.

```sh
experiments/run org.nareva.experiments.outage.OutageSweep > journal/rounds/failure-detection.csv
gnuplot experiments/plot_outages.gp
```

![Lost releases against the time to the seal](failure-detection.svg)

| Timeout | Seal with a 2 s outage, s | Releases lost in an outage of 2 s | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| 3 s | 5.2 | 3.5% | 46% | 100% | 100% |
| The default, from 3.25 s | 5.4 | 0 | 35% | 98% | 100% |
| The former default, from 4 s with heartbeats each second | 5.6 | 0 | 18.5% | 90% | 100% |
| 5 s | 6.8 | 0 | 0 | 47% | 100% |
| 10 s | 11.6 | 0 | 0 | 0 | 56% |
| 30 s | 31.5 | 0 | 0 | 0 | 0 |

Each further second of timeout adds a second to every round with a dropout, and covers one more second of outage. The default is the smallest that lost nothing at 2 s.
Heartbeats every 250 ms gain only 0.25 s, not the expected 0.75 s: a dropout's last heartbeat used to be half a second old already. They also lose more at 3 s.
The margins for late heartbeats, the 30 s for a needed site, the 10 s for a region and the first round's 20 s and 60 s were chosen, not tuned.

## Options

| Option | Verdict |
| --- | --- |
| A shorter timeout after a closed connection | An outage of 2 s can close the connection too, so it saves at most one heartbeat interval. Not built. |
| A shorter timeout under a new leader | A site can be cut off just before it finds the leader. A new leader now [inherits the silences](../performance/control-path.md), and omits the time without a leader. |
| Do not await a site that was unheard for 4 s at the opening | With back-to-back rounds, that includes every dropout of the previous round while it reconnects. The threshold is 30 s. |
| Keep heartbeat delays across rounds | A dropout that returned would have a timeout of up to 31 s in the next round. Only the time of the last message is kept. |
| The national tier tells regions whether the floor needs their silent sites | Exact, but needs a round trip before each seal. Each region checks its proportional share instead. |
| Make the spec from connected sites, without check-ins | A connected site may decline, for its own cap, policy or records. The others would then pay for a refused round. Sites [state their willingness](../performance/control-path.md) instead. |

## Measured

One run of `workloads/default-timeouts.json` at the former default: 35 sites, 100,000 values, three sites offline from each opening. The 32-core machine had a load average near 200.

| Round | Further fault | Spec, s | Round, s | Included, of 32 |
| --- | --- | --- | --- | --- |
| 1 | | 1.8 | 9.4 | 32 |
| 2 | A site isolated for 2 s | 1.3 | 5.5 | 32 |
| 3 | A regional leader killed | 1.0 | 9.1 | 32 |
| 4 | A key holder paused | 0.9 | 5.4 | 32 |
| 5 | | 0.9 | 5.4 | 32 |
| 6 | A region of 9 paused at the opening | 1.5 | 11.1 | 23 |

The demo used a timeout of 30 s below 8 cores. With the derived one, on 2 shared cores, it included all 43 eligible sites in rounds 1 to 3, through the failover. The run was stopped in round 4.

## Left

- A region that meets its share seals without its silent sites, even if the loss of another region makes the floor depend on them.
