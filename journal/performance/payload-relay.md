# Leader fan-out, a chain, or alternating relays

[data-path.md](data-path.md) replaced the relays.

## Problem

In `main.json` the 133-site region's leader received 1.5 GB and sent 3 GB in each round, and that bounded the round.

Plain TCP between the regional machines of the first cluster in [failover.md](../replication/failover.md) carried 57 to 213 MB/s on one connection. On the slower
pairs, four connections carried 118 to 140 MB/s, and eight little more.

## Options

All five ran from one build, switched by temporary properties, in turn and three times each, on the second cluster. The workload was
`large-region.json`, with 11 MB payloads. Round 2 has no fault, and the leader is killed in round 3. Times are seconds.

| Variant | Connections | Median receipt, round 2 | `round_s`, round 2 | `round_s`, round 3 | Regional CPU, all rounds |
| --- | --- | --- | --- | --- | --- |
| The leader sends to both followers | 1 | 11.7, 12.0, 12.9 | 17.5, 18.0, 18.1 | 21.3, 21.0, 22.1 | 140, 159, 161 |
| The same | 4 | 11.9, 9.5, 10.1 | 17.9, 16.7, 17.5 | 20.7, 18.4, 19.2 | 148, 138, 149 |
| A fixed chain | 4 | 8.7, 7.7, 9.3 | 17.6, 16.9, 17.5 | 17.6, 18.9, 17.9 | 130, 130, 144 |
| A chain whose order differs by payload | 1 | 8.7, 8.5, 10.5 | 17.7, 17.3, 17.0 | 18.1, 20.3, 20.6 | 137, 152, 159 |
| **The same (chosen)** | 4 | 6.3, 8.3, 7.7 | 18.1, 17.2, 17.1 | 19.1, 17.9, 17.6 | 119, 142, 134 |

By itself, the relay takes 3.0 s off the mean of those median receipts, and four connections take off 1.7 s; together, 4.8 s. A round without a fault
gains little, because it waits for the stragglers' own links. A round with a failover gains 3.3 s. Peak memory was 432 to 449 MiB
in all runs but one of the chosen variant, with 490.

The fixed chain is nearly as good here, but puts all traffic on two links, and the first cluster had links of 130 MB/s. There, one run of the chosen variant had
failover rounds of 26 to 27 s, against 33 to 42 s in two runs of fan-out; its round without a fault took 18.1 s against 15.7 and 16.2 s.
The losing variants differ by a few lines of `PayloadPush`, so they cannot stand alone in `experiments/`.

Not built:

- **The third copy from the leader at low priority.** It still uses the leader's link, and a failover would find half of each follower's prefixes missing.
- **One direct copy in a group of five.** A majority would depend on a relay, so acknowledgements would have to travel back along it.
- **Uploads to any replica.** Followers would have to verify payloads and forward proposals.

## Mistakes

- Skipping the first status request made each upload's first write wait for the 1 s timer of partial chunks. All five variants above had this fault.
- A batch of acceptances could name payloads with different direct followers, so that neither could acknowledge it before a relay had finished.
  This was found by reading. Batches are now formed for each set of targets.
