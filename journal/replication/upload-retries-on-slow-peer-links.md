# Uploads are retried when a region's replicas are linked at 2 Mbit/s

**Found by** a model tester, on real processes. With 2 to 3 Mbit/s between the replicas, uploads were retried, and the copy's target changed 42 times in one round. At 2 Mbit/s, 2 of 10 paid sites missed a deadline of 200 s.

**Open.** The likely cause is that 12 pushed chunks of 512 KiB share one timeout of 10 s (`PeerClient`). [Fetches](catch-up-on-a-slow-link.md) had the same fault. No fix was tried, and no test shows it.
