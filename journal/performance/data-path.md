# Where payloads go, and who counts their copies

## Problem

At `2dc7599` a contribution cost its region 0.31 s of CPU on the 97 machines, and the 133-site region sealed last. Every payload reached all three
replicas, through a push and a relay. A follower withheld its Raft acknowledgement until it had an entry's payloads, which needed partial
acknowledgements, a scan of the log before each deletion, and one command batch for each set of push targets.

A profile of one region of 39 sites (async-profiler, 5 rounds, 4 cores of a loaded machine) put about 72 of its 219 ms for a contribution in the data path:
46 at the leader and 13 at each follower. Compilation was 35 ms, and most of the rest was the control path.

## Options

`experiments/run org.nareva.experiments.datapath.DataPathMain PATH --rounds=2 --server-mbit-s=RATE` sends 120 uploads of 5.5 MB over the main job's links to three new
replica processes, through the product's transport and store. It has no upload scheduler, batching or failover, and checks each sum. The paths ran in turn, three times, on an idle
32-core AMD EPYC virtual machine with data on disk, before files were reused. A straggler needs 4.5 s.

| Path | CPU for a contribution with unlimited links, ms | Of which the busiest replica | Last receipt, s | At 1 Gbit/s: round 1 | Round 2 |
| --- | --- | --- | --- | --- | --- |
| **`LEADER`: intake at the leader, two copies (chosen)** | 85, 83, 90 | 59 to 63 | 4.6 to 4.8 | 6.7 to 6.8 | 6.4, 6.4, 6.3 |
| `THREE_COPIES`: the third replica fetches and hashes each payload | 141, 129, 129 | 72 to 75 | 4.6 to 4.8 | 6.7 to 6.8 | 6.5, 6.4, 6.4 |
| `SPREAD`: each replica leads a Raft group for a third of the sites | 110, 116, 112 | 38 to 42 | 4.6 to 4.8 | 6.4 to 6.9 | 5.2, 4.6, 6.7 |

Spread intake costs a third more CPU, and was faster at 1 Gbit/s in only two rounds of six. After a failover both remaining replicas need every byte, so it would
not shorten the worst round. The former relay was cheaper than `THREE_COPIES`: removing it took 15 to 20 ms off the third replica's profile.

| Further option | Measurement | Outcome |
| --- | --- | --- |
| A plain TLS socket instead of gRPC for uploads | All work of the leader's event loops on payload bytes is about 11 ms, of which TLS and TCP are over half | Not built. It would repeat the proxy, forwarding, authorization and version checks for about 5 ms. |
| TLS batches and receive buffers of 128 KiB | Event loops, one profile each: 17.7 to 19.2 ms at the leader, 16.5 to 17.5 ms at the sites | No gain; removed |
| Overwriting the last round's files | In a C loop, 0.8 ms a file instead of 2.6; `O_DIRECT` takes 1.3 and `fallocate` 2.3. On the 97 machines, writing a new file took 15 ms. In the next run there, a leader's writes took about 20 ms in its first round and 1 to 2 in the later ones | Built, after those 15 ms were seen. The prefix's length needs a trailer, and only files that are never served are reused. The first round gains nothing. |
| Adding a payload in the pass that verifies it | The second read and unpacking take 2.2 ms | Not built. It would serialize the verifications. |

## Decisions

**The same followers for every payload.** Spreading the copies uses both links, but a successor would fetch half of the accepted payloads and
prefixes over the link on which the sites resume. The follower with the fewest missing payloads succeeds, and now has them all.

**A barrier instead of acknowledgements.** Without them, a follower can lose a counted copy and be ready again before the command exists, or delete
the copy before it has applied the command. The first plan was to fetch reserved payloads at a start, and to keep a copy until an index that comes with
the push. That misses models, rosters and version files, which no command reserves. Asking the leader for its pushes and its last index closes both races
for every payload, with no lease. The model finds a violation if it waits for the commit index instead, or if a push outlives its term.

**Summaries go to every national replica.** Most regions seal within a second of each other. The national leader then received 36 summaries of 7 MB and
sent each twice, which is 4 s at 1 Gbit/s by calculation. A chain would halve that, but needs acknowledgements along it. A region's own link is idle then.

**No queue for fast uploads.** Two were built, and neither is in the product. A queue needs to know the slow sites before it makes anyone wait.

| Signal | Why not |
| --- | --- |
| The site's previous upload | There is none in the first round, and a saturated leader makes every site look slow. |
| The time of the first chunk | A handler that starts late finds a whole window buffered, so a slow link looks fast. |

The first scheduler let every upload start, and paused those that proved fast. On the 97 machines all of a region's uploads started within 0.3 s and the leader took in about
120 MB/s, so each got 1 MB/s and none proved anything. The 133-site region accepted its first payload after 5 to 8 s, and needed 2.4 to 2.8 s for all the verifications. A failover at
the 30th acceptance then copied 70 complete payloads, and the round took 14.3 s.

In the second, `experiments`' `UploadScheduler`, an upload shows its rate in a slot, by a lower bound that discounts one window. In the fluid model of `UploadSchedulerTest`, a quarter of 83 uploads through 100 MB/s end after under 3 s
instead of 4.6, and the last after about 5.5. With 70 uploads through 55 MB/s the slots are too slow to separate the links, and it degrades to equal shares. It costs time where the leader is not the bottleneck: up to 1.5 s if every
link is slow, and up to 7.5 s in a large region whose links all have about 20 Mbit/s.

On the 97 machines, one run each, with the other changes of this entry between the two:

| 133-site region, s from the opening | Equal shares | Second scheduler |
| --- | --- | --- |
| Last receipt, rounds 3 to 5 | 7.0, 7.7, 7.1 | 7.9, 8.1, 8.1 |
| Summary offered, rounds 3 to 5 | 7.9, 8.0, 7.9 | 9.6, 10.3, 9.2 |
| Summary offered, round 1 and the failover round | 10.8, 12.9 | 9.2, 10.2 |

It staggered the receipts as intended. But its slots capped the intake, and a site whose turn came last dropped out in mid-upload at about 7 s, after which the region waited for its timeout. The
92-site region lost 1.5 to 2.5 s in every round in that way. Rotating the slots by least progress is equal shares again, so the scheduler was removed.

**Memory.** The peak of a 133-site leader after a failover, one local run each:

| Change | MiB |
| --- | --- |
| Two copies only | 410 |
| One reused sum vector, and no chunk in the heap while an upload waits for a follower; also the new control path | 346 |
| Windows of 256 KiB in a region of that size, not 512 | 313 |
| A young generation of 16 MiB, and 12 pushes in flight, not 16; without native memory tracking | 308 |

Of those, 150 MiB are classes, code and the JVM. On the 97 machines the peak was 429 MiB at the second row and 327 after the last.

## Wrong guesses

- "A site that was missed in an upgrade cannot read the refusal." A newly started one did. A running one logged only the reset of its last call, once,
  because refused probes never replaced that cause.
- "One call of 300 ms shows a slow follower." On the 97 machines that moved the copies at 26 leaders in a run with 5 faults, and each move sent every prefix again.
  The rule now takes a mean of 300 ms, or one call of 900.
- "Two carrier threads suffice." A new leader verifies and adds with cold code, and reservations waited up to 1.3 s. There are now four.
