# Where payloads go, and who counts their copies

## Problem

At `2dc7599` a contribution cost its region 0.31 s of CPU on the 97 machines, and the 133-site region sealed last. Every payload reached all three
replicas, through a push and a relay. A follower withheld its Raft acknowledgement until it had an entry's payloads, which needed partial
acknowledgements, a scan of the log before each deletion, and one command batch for each set of push targets.

A profile of one region of 39 sites (async-profiler, 5 rounds, 4 cores of a loaded machine) put about 72 of its 219 ms for a contribution in the data path:
46 at the leader and 13 at each follower. Compilation was 35 ms, and most of the rest was the control path.

## Options

| Further option | Measurement | Outcome |
| --- | --- | --- |
| A plain TLS socket instead of gRPC for uploads | All work of the leader's event loops on payload bytes is about 11 ms, of which TLS and TCP are over half | Not built. It would repeat the proxy, forwarding, authorization and version checks for about 5 ms. |
| TLS batches and receive buffers of 128 KiB | Event loops, one profile each: 17.7 to 19.2 ms at the leader, 16.5 to 17.5 ms at the sites | No gain; removed |
| Overwriting the last round's files | In a C loop, 0.8 ms a file instead of 2.6. `O_DIRECT` takes 1.3 and `fallocate` 2.3. In the product's profile a write takes 4 to 7 ms, half of it page zeroing | Not built. A file's length would no longer be its prefix's, and an open download could read another payload. |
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

**Pausing fast uploads.** A queue needs to know the slow sites before it makes anyone wait.

| Signal | Why not |
| --- | --- |
| The site's previous upload | There is none in the first round, and a saturated leader makes every site look slow. |
| The time of the first chunk | A handler that starts late finds a whole window buffered, so a slow link looks fast. |
| A fixed rate threshold with 24 slots | 133 sites at 20 Mbit/s would take 12 s instead of 2.5. |

The scheduler uses a lower bound on the rate, which discounts one window, and pauses an upload only while it could still end within 4 s. Its errors can
only let more uploads run. The price is that an upload of 1 s can take 4.

## Wrong guesses

- "A site that was missed in an upgrade cannot read the refusal." A newly started one did. A running one logged only the reset of its last call, once,
  because refused probes never replaced that cause.
- The first scheduler gave a resumed upload a fresh 4 s, which would have paused a slow link after a failover.
