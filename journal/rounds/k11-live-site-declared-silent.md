# K11: a live site was declared silent

**Found by** model testers. At 384 kbit/s a site paid for every round and counted in none. In a region of one replica, 1.9 s of packet loss excluded a site.

**Cause.** Only a whole 256 KiB chunk counted as activity, and heartbeats waited behind it on the same connection. After real packet loss of 2 s, TCP repeats the
lost heartbeat only after 3 s or more. With followers, the site's probes find a relay before that.

**Fix.** `ReadListeners` reports the raw bytes of a connection that has carried an upload, below TLS and HTTP/2. They end the child's silence in both tiers, and the upload's idle time.
A relay's connection mixes callers, so a relayed upload has chunks of 16 KiB instead. A region without followers adds 2 s to the default timeout.

Rejected: 30 s for every site with an open upload, which delays each round with a dropout in mid-upload; and small chunks everywhere, which cost CPU on every link.

**Cost.** A dropout delays a region of one replica by 2 s more.

**Tests.** `SlowLinksAndRestartsTest.siteCountsAlthoughOneChunkTakesLongerThanItsTimeout` and `FailureDetectorTest.regionWithoutFollowersAwaitsARetransmissionAfterAnOutageOfTwoSeconds`.
