# The national leader with 300 regions

The first guess was that the shares' 420 MB a round limit `all-hospitals.json`. But 300 summaries of 4,000,000 values are about 2 GB for each national replica, so a route around the leader was not built.
Reading the code showed other limits. None was timed by itself.

| Cause | Change |
| --- | --- |
| Each region's shares were a call to each key holder, whose connection allows 16. The confirmations of the keys would have waited behind hundreds of them, and every lease would have expired. | `ShareQueue` merges them into 4 calls in flight. The spec's 9 KB then travel once for each merged call. |
| A forwarded batch was padded to 8 sites. | Only new sites are sent. A region still forwards nothing before it has 8. |
| One thread for each region waited for the next served version on the signal that every changed heartbeat raises. | They wait on the rare signal. |
| Until a region reported a grant, each evaluation parsed all 6,100 recorded headers twice. | The state has the last round with a header. |
| Each summary's reservation copied the map of all headers twice, and so did each batch of headers between two receipts in one entry. | An unchanged map is kept, and an entry has one command for all its headers. |
| The policy was evaluated back to back. | The loop pauses for 4 times its last evaluation, up to 50 ms. |
| Each of 1,200 heartbeats a second sorted all regions. | They share a result for 20 ms. |
| A check that one region answers started 300 platform threads. | A sample of 4 is asked first. |

## Measured

80 regions of 8 sites with 16,384 values and single replicas, on `697a7671`, on a 32-core machine under other load: rounds of 22.0, 9.1 and 7.5 s, with every site. In a CPU profile of the last two, the national replica used 15.2 s,
of which the compilers took 4.2, the event loops 2.8, the heartbeats' handler 0.5, applying commands 0.5 and the leader loop 0.35. That profile led to the shared result above.
A key holder needs 0.45 ms to open a share and 0.11 ms to verify its header, so 3.4 s of CPU for 6,100 sites, on all its cores.

In round 2 of [the cluster's run](cluster-runs.md), the national tier seemed to stall for 10 s. But 278 regions offered their summaries within 3 s, a holder had nearly all shares 5 s later, and half of the acceptances fell into the last 2 of 15 s.
That is what 300 uploads do that share one bottleneck equally: 2.4 GB at about 170 MB/s. Whether that was the network's tunnel or the disk is not known. [Ingress by ranges](national-ingress.md) would divide it.
