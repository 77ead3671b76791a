# Site scheduling and leader discovery

Figures are from throwaway JUnit probes on a shared 32-core AMD EPYC with Java 25, at a load average of
35 to 57, so they are pessimistic and noisy.

## Memory with hundreds of sites in a process

An update of 4M values takes 16 MB, and 1,400 of them 22 GB. The spec can arrive a whole check-in window
after training has finished.

| Option | Verdict |
| --- | --- |
| Keep each update in memory | Memory grows with the number of sites. Not built. |
| Train only after the spec | No storage, but the check-in window and training no longer overlap. Not built. |
| One permit for each core; spill an update that must wait | Chosen. Writing and reading back costs 9 to 14 ms of CPU, and only when the spec is late. |

Computation runs on platform threads. Virtual threads are not preempted, so one computation for each core
would occupy every carrier, and all heartbeats in the process would stop.

## CPU for a release

Thread CPU for 4M values after warm-up, over the last 7 of 25 releases:

| Step | ms |
| --- | --- |
| Clip, round, noise | 37 to 66 |
| Split and seal the key | 4 to 6 |
| Mask | 25 to 39 |
| Pack, hash, write, fsync | 20 to 27 |
| Fingerprint | 3 to 5 |
| Self-check: checksum, unmask, verify the file | 46 to 62 |

The sum is 0.14 to 0.2 s, without TLS, against an aim of 0.1 s. The self-check is a third of it. It stays,
because one bad payload wastes every site's spend for the round. The mask counts twice, so it is the first
thing to make faster. The first release in a JVM costs 0.7 s.

## A slow leader or a dead one

An upload on a 4 Mbit/s link delays a heartbeat by seconds, so a short timeout would cancel healthy calls,
and a long one would leave a site on a paused leader past `site_timeout`. The client separates the two: an
overdue answer starts probes of the other replicas, and only a claim with a higher term cancels the call.

Time from a scripted election to the first answer of the new leader, with a poll interval of 1 s, 2 runs each:

| Old leader | Election after 0.5 s | 1 s | 1.5 s |
| --- | --- | --- | --- |
| Stopped | 26, 126 ms | 61, 67 ms | 86, 140 ms |
| Paused | 723, 749 ms | 216, 226 ms | 159, 172 ms |

A pause cannot be noticed until the long poll is overdue, which explains the slowest case. The poll
interval is at most a third of `site_timeout`, so that site is still not counted as silent.

A first version moved a download to the new leader after a stall of 0.5 s. One chunk of 256 KiB takes
0.52 s at 4 Mbit/s, so it would have restarted healthy downloads. The limit is now 1 s.
