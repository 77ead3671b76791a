# Partial partitions, stalled connections and slow leaders

## Problem

A regional leader cut from 3 of its 10 sites kept the region out of every round, and a national leader cut from one of two regions excluded it. The
handover rule fired only if the leader heard a third of its children or fewer. A stalled connection lasted until gRPC's keepalive or a call's deadline: 20 to 30 s.

Figures are single runs of the named tests on a shared 32-core AMD EPYC virtual machine, over loopback proxies.

## Reaching the leader

| Option | Verdict |
| --- | --- |
| Hand over at any missing child | No leader may reach all children, and each flapping site would cause an election. Not built. |
| Tunnel the child's TLS through a follower | The follower could not act for the child. But it needs another listener or a second TLS layer, and a handshake at the leader for each child. Not built. |
| A follower forwards calls, with the child's certificate | Built, as one interceptor that knows no method. A dishonest follower can act for a child, which it could already do as the leader. |

The relay sends the certificate and not the id, since a relay with an old roster would otherwise vouch for a revoked key. The client names the destination:
with implicit forwarding it would stay with a deposed leader and never notice the extra hop.

`PartialPartitionTest`, in seconds from the partition:

| Partition | Refused | Dropped |
| --- | --- | --- |
| 3 of 10 sites, in mid-upload: to the last acceptance | 0.53 | 1.68 |
| 3 of 10 sites, at the opening: to the spec | 0.36 | 1.48 |
| 1 of 2 regions, in mid-upload: to its acceptance | 0.28 | 1.68 |
| 1 of 2 regions, at the opening: to the spec | 0.46 | 1.84 |

The handover's ratio of heard children is gone. It had covered two further cases by accident, which are now rules of their own: a national leader that reaches no
quorum of witnesses, and a leader whose API port is closed to its peers too.

## Telling a lost connection from a slow one

A client's ping waits behind its upload: a window of 512 KiB takes 10 s at 0.4 Mbit/s, while the followers answer at once. The server's direction is free then, so
the server sends the heartbeat, from its event loop, where a busy handler does not delay it. The client counts ticks of its own event loop, not time.

The first version rerouted the 0.4 Mbit/s upload of `StalledConnectionTest` after 1.5 s. TLS writes an empty buffer at each flush, and that had counted as a write.

## A slow leader

Commit latencies cannot compare replicas, because only the leader has that load. Each replica therefore times the same small probe. A healthy leader's link is
saturated for seconds in each round, hence 10 checks during rounds and 3 between them. The transport has no transfer to a named peer, hence every peer must be faster.
The thresholds come from arithmetic and are not tuned: 2 MiB take 335 ms at 50 Mbit/s.

In `SlowLeaderTest`, at 50 Mbit/s, the leader measured 377 ms and stepped down 6.3 s into its term. Its successor led 0.4 s later.

## Left to do

- Measure on capped machines. No run had a throttled disk, or a national round trip.
- The proxies withhold bytes, so they hide TCP's backoff. After a real outage of 2 s, a site should be back within about 1 s, at a retransmission or the reset; that is not measured.
- A leader that turns slow in mid-term is found only after up to 30 s and 10 checks. In a group of five with two slow replicas, a slow leader stays.
- Operators' calls, and a leader's own calls, are not forwarded. A national leader that reaches exactly 5 key holders stays.
