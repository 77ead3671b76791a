# Downloads behind a full link

## Problem

A model tester put 200 sites behind 16 Mbit/s, with a drop-tail queue of 200 ms. The round took 108.5 s, with 169 warnings of "no progress", 133 reset connections and two national elections.
The three replicas sent 463 MB for 139 MB of models.

- A download timed out after 4 s without a whole chunk of 128 KiB. An even share of the link needs 13 s for one. The retry went to another replica and lost the bytes in flight.
- BBR keeps 4 packets of each flow in flight. For 200 flows that is three times the queue, so packets dropped and connections fell silent for seconds.
- All downloads ended together, so the uplink was idle for most of them.

## The limit

A training copy has 695 kB and a payload 580 kB. With TCP's headers, the downloads need **72.6 s** and the uploads 60.6 s, in opposite directions. A round can be shorter only by the time between the
version's announcement and the opening, in which sites prefetch: up to 7 s here. One link for each replica does not help, since the leader serves all but the downloads beyond its quota of 192.

## Decisions

**A stall is judged by the connection's bytes.** gRPC shows only whole frames of up to 256 KiB, so the socket's reads are counted, if they exceed a heartbeat. While a server reads an upload, it pads one
heartbeat every 2 s to that size. A call to a follower keeps the timeout for whole chunks: the leadership leaves a slow link, but a follower's download would trickle on for ever.

**Sites acknowledge their downloads.** Bytes that a server writes vanish into socket buffers and proxies, and HTTP/2 reports only half windows of 512 KiB. `DownloadWindow` keeps two round trips and
300 ms unacknowledged, which also bounds a heartbeat's wait and the loss at a cancellation. `TCP_NOTSENT_LOWAT` was not tried: it bounds neither Netty's queue nor a proxy's.

**Downloads take turns.** `DownloadQueue` runs one for each 128 KiB/s of the measured rate, and more while each keeps half of the best rate seen. It starts with 4 and grows with each acknowledgement, so it needs no memory of the link.

**The leader tells a comparing site its rate.** With few transfers at once, a site's small probe no longer shows a slow leader link. While that rate stays low, the leader admits comparisons at growing intervals, up to 6 s, since each costs 128 KiB to 2 MiB in each direction.

**`bench`'s proxy interleaves segments.** It gave each connection 64 KiB in turn, which left each of 200 silent for 6 s. Busy connections now share a cycle of 100 ms, down to 1,448 bytes each. Rates and delays are unchanged.

## Results

`testing/regression/congestion/limit_with_kernel.py PRODUCT`, on 4 cores of a shared 32-core machine at a load of 45 to 180, with BBR. One run each; every run included all sites and wasted no release.

| Code | Sites, Mbit/s and options | Downloads need, s | Round, s | MB sent; received | Retry warnings; resets |
| --- | --- | --- | --- | --- | --- |
| Before | 200, 16 | 72.6 | 108.5 | 463; 189 | over 300; 133 |
| Bytes, window and turns by rate alone | 200, 16 | 72.6 | 76.7 | 161; 131 | 0; 0 |
| With hill climbing and the leader's rate | 200, 16 | 72.6 | 92.4 | 234; 188 | 3; 3 |
| With the bound on the share | 200, 16, `--shared` | 72.6 | **91.4** | 163; 131 | 0; 0 |
| Final, with the limit on uploads | 200, 16 | 72.6 | **77.3** | 196; 164 | 0; 0 |
| Final | 200, 64, `--period-s 0` | 18.2 | 24.8 | 174; 127 | 0; 0 |
| Final | 40, 4, `--shared --period-s 0 --congestion-control cubic` | 58.0 | **96.2** | 40; 31 | 0; 0 |

The first row used the script's shell version. The changes of the second were not measured apart, and the old code ran at no other rate. In the row of 91.4 s, the link was full from the opening until the last download, at 81.6 s.

`workloads/congested-region.json` takes 19.1 s, of which the downloads need 13. In `slow-links.json`, the last download ended after 0.15 to 0.60 s, against 0.13 to 0.60 before, and the same three leaders stepped down, in rounds of the same length within 1.2 s.

## Wrong guesses

- **"Hill climbing finds the count."** `TransferLimit` doubled the count whenever a second's rate rose or fell enough. On a lossy link that happens by chance, and more flows cause more loss. A fluid model with a constant rate had passed. With a varying one, it shows the same failure.
- **"The uploads are the limit."** That had suggested 65 s.

## What remains

- The last downloads end together, and their uploads follow. A larger share for each would shorten that tail, but slows the start where sites' own links have 2 to 4 Mbit/s.
- At 4 Mbit/s the round takes 1.66 times the limit, and the link carried 9 to 11 MB too much in each direction. That symmetry points to the comparisons, as do 33 MB in the final run at 16 Mbit/s. They were not counted.
- At 16 Mbit/s a shared link carries about 12% more than the models: TCP's acknowledgements of the uploads, heartbeats, specs and comparisons. They were not measured apart.
- Sites whose own links are slow are admitted late. In the fluid model of `DownloadQueueTest`, that costs under 0.1 s at 100 Mbit/s, 0.5 s at 10, 1.5 s at 4, and 7 s of 64 at 0.5.
- A region's downloads from the national tier send no acknowledgements, so on a slow link its lease can wait behind a version's files. A site's heartbeat still waits behind its own upload, whose bytes count as one.
