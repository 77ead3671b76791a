# The leadership follows measured CPU capacity

**Problem.** On 95 machines, 124 uploads shared a starved leader, which had not accepted 30 until 17 s and kept the leadership. [Steal time](slow-machines.md) did not count once uploads had begun, and it never shows a quota, other processes or fewer cores.
With a real-time task on two thirds of each core of the leader's host, a region of 133 sites took 15.5, 12.1 and 12.1 s instead of 7.1 to 7.8, and nothing moved. A model found both in benchmark runs. [reachability.md](../../docs/design/reachability.md#leader-health) has the rules.

## What to measure

Only the last option was built; the others were compared on paper.

| Measure | Why not |
| --- | --- |
| The leader's intake | Slow sites and a shared link look the same, and a follower has none to compare. It only triggers a comparison. |
| A timed hash or cipher | It measures the leader's own load, which moves with the leadership, and which JVM has compiled the intrinsic. |
| A timed copy | Plain TCP between two healthy hosts carried 55 to 230 MB/s, depending on the pair. |
| Run-queue delay, pressure files, `cpu.stat` | Each shows one cause on one kernel, and an idle follower has no figure. |
| The CPU time that the whole process gets while a loop fills its cores, times the loop's speed | Chosen. The leader's own threads count as capacity. Stolen time lowers one factor or the other. |

The loop is a chain of dependent multiplications. So the probe does not see a slow disk or link, which have their own trials, nor slow memory or a missing hash instruction.

## Why it does not flap

- Replicas that all wait for cores differ by chance, so a peer that waits must be 4 times faster, not 2.25.
- A tunnel or a proxy takes CPU time in proportion to a leader's load. A former leader reports what it had during its uploads, and its successor applies that loss to every peer. Such a slowdown costs one transfer in 10 minutes.
- A transfer must gain more than 1 s and half of the work on the bytes that have arrived.

## Results

The region of 133 sites on 3 hosts of 4 cores at `dbb780dd`, with the same real-time task following the leadership. Those hosts were slower than the first set, and the unthrottled, cold first rounds took 10.4 and 9.0 s.

| The throttle starts | Rounds 2 to 4, s | The transfer |
| --- | --- | --- |
| 2 s after the previous round | 7.9, 7.4, 7.3 | Between rounds, or 0.5 s after the opening |
| At the opening | 8.1, 8.2, 9.0 | 0.45 to 0.5 s after the opening; the successor led within 0.1 s |

That commit required a ratio of 1.7. Healthy replicas there measured 126 to 221 MB/s, and throttled ones 49 to 85.

`testing/regression/congestion/slow_leader.py --rounds 3`: 48 sites and 4M values on 4 cores of a shared 32-core machine. Each regional replica has one core, and all other processes share the fourth, which limits a round to 10 to 12 s. One run each.

| Throttle | Before: rounds 2 and 3, s | After | Transfers after |
| --- | --- | --- | --- |
| The leader has a quota of a sixth of its core; the leader of round 3 is killed | 17.0, 12.2 | 12.0, 12.7 | One, 3.5 s after the opening. The slow replica did not succeed the killed one. |
| The same quota from 3 s into round 2; no crash | Not run | 12.6, 10.4 | One, 4 s after the throttle began |
| Five busy loops on the leader's core; the leader of round 3 is killed | 11.9, 11.9 | 12.2, 12.4 | One, between rounds |
| Two busy loops on every replica's core | Not run | 11.4, 11.2 | None |

`tenth.json` with all processes on 4 saturated cores moved no leadership and found no slow replica. It made 25 checks of lagging uploads in 4 rounds of 4 regions. All these runs had the ratio 1.7.

The busy loops show no gain in time: the old leader kept up with the sites' one core.

## Cost

A sample takes 0.1 CPU s for each started 192 MiB of the round's uploads, and at most 0.4. By that count:

| Case | CPU s |
| --- | --- |
| An idle hour, or a round below 64 MiB | 0; no timer runs |
| A round of 24 sites and 4M values | 0.1, or 0.3 if the followers' reports are older than 100 s |
| A round of 133 sites | 0.4 or 1.2; 0.4 more for each check of lagging uploads, and for one after the round |
| A suspicion | Up to 3 more samples on every replica |

## Wrong guesses

- **"A follower is slow if any replica is much faster."** On shared cores a busy leader's many threads get a larger share: it measured 50 MB/s, and equal followers 18 and 13. Only another follower counts now.
- **"The leader's load is all in its process, so 1.7 times is safe."** With 500 sites on unthrottled hosts, the network's tunnel left a leader 99 to 135 MB/s against its followers' 148 to 270. A killed leader's successor stepped down 5 s into its uploads, and that round took 34 s instead of about 20. The ratios are now 2.25, and 2.75 during uploads, so a leader with half of its CPU stays.
- **"The followers' last reports will do."** Taken while they competed for cores, they hid a later quota on the leader for one round, of 19.1 s. A leader that has lost half of its capacity since then asks again.
- **"Lagging uploads are rare."** Sites that pay one after another made all three replicas probe three times a round. The first sample is now the leader's alone, and the interval grows fourfold unless the rate drops.
