# A regional replica ran out of heap below its documented connections

A model tester connected 5,000 idle sites to one region, and its replica exited (`limits/2`). With 2,000 sites in a round, 519 threads waited for one lock. 2,040 slow HTTPS readers took 94 MB of the 104 MiB.

| Cause | Fix |
| --- | --- |
| The heap ignored the sites, although each connection needs 15 to 19 kB of TLS and HTTP/2 state. | The launcher adds 48 kB for each hosted site beyond 256. Unlike the history, this number has a limit. Sizing every replica for it was rejected, because the serial collector fills whatever it gets. |
| Each heartbeat with a grant request copied and sorted all sites' contact ages. | Heartbeats share one snapshot until the next commit, for at most 20 µs for each site. A grant expires relative to its snapshot, so sharing can only shorten it. |
| Each ended subscription scanned all others. | They are sorted by child. |
| Jetty kept each slow reader's unsent TLS record in the heap. | It uses direct buffers. 2,000 readers now raise the live heap from 31 to 55 MB, and take about 35 MB more direct memory (calculated). |

**Remaining.** Sending a round's view searches the list of sites once for each site.

**Tests.** `JvmCommandTest`; `limits/large_region_heap.py`, `limits/slow_readers.py`.
