# Replication: Ratis's log and elections, with our own transport

## Problem

The plan was stock `ratis-grpc` with three hooks: a services customizer for the fence and the payloads, a wrapped `requestVote`,
and `LeaderState.restart(appender)` for a rolled-back follower. Reading the 3.3.1 source before writing any code changed that.

| Found in Ratis 3.3.1 | Consequence | What we do |
| --- | --- | --- |
| `ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeats if the commit index was confirmed once before | With `LINEARIZABLE`, a leader that is cut off answers from its old state until it steps down | Our own read index (`QuorumTracker`): only requests sent after the read began count |
| `LeaderState.restart` makes a new `FollowerInfo` that is not "caught up", while commits use a list cached for the configuration | The restarted follower's acknowledgements would not count | `FollowerAppender` lowers the match index in place, when a heartbeat at that index is refused |
| A follower appends outside the lock under which it votes | It can vote with its old log, then acknowledge the old leader | The term is checked again after the append |
| Entries that are already in memory are acknowledged at once | An acknowledgement before the fsync | The flush index is checked before the reply |
| No directory is fsynced, nor is a received snapshot | A power loss can drop a segment, or keep a purge and lose the snapshot | `StateAdapter.flush` and `pause` |
| Installing a snapshot keeps a longer, conflicting log | Stale entries stay below the snapshot | Truncate first |
| A torn last entry, or a crash inside a snapshot installation, breaks the next start | An ordinary power loss needs an operator | `LogRecovery` |
| After a failed write, the server or only its log closes, and the process lives on | A replica that is up and does nothing | A monitor ends the replica |
| A candidate ignores voters with an empty log | The override could not work after a wipe | The reply's last entry is removed; the fence has judged that voter |

These come from the source. None was reproduced on stock Ratis in this work.

## Options

1. **`ratis-grpc` with interceptors.** Least code. But an interceptor would have to hold a streamed append while it fetches a payload,
   and the server, channels and thread pools are Ratis's. Not built.
2. **Ratis's blocking `LogAppenderDefault` on our transport.** One call in flight, so a follower that fsyncs or fetches for 1.4 s
   looks dead and the leader steps down. Not built.
3. **Our own appender and nine unary calls**, on the gRPC that Ratis already ships. Chosen. Each rule above becomes a few lines in
   one receiver, heartbeats run beside appends, and the stored configuration needs no address. Ratis still owns the log, elections,
   commit rule and apply loop.

The nine calls later moved from gRPC to plain frames over TLS: see [regional-cost.md](../performance/regional-cost.md).

For payloads, a queue of buffers for each follower needs a policy for a follower that lags. Pushing from the file needs none:
the page cache is the buffer, and resuming, lagging and repairing are all "append at this offset".
Later changes are in [payload-relay.md](../performance/payload-relay.md) and [failover.md](failover.md).

## The fence

The first version followed the design: two passes, and a refresh that replaces the mark. The model check found two faults in that.
Two passes miss an entry when peers lose their disks one after another during the probe, so answers now carry a start id and the passes
repeat until the ids are stable. And a refresh could raise the mark to a dying leader's uncommitted tail, which stalls two healthy
replicas; a refresh now only lowers the entry. The second way in passed, and is used.

## Measurements

Three JVMs (`-Xmx200m -XX:+UseSerialGC -XX:ActiveProcessorCount=4`) with an empty state machine, on loopback with TLS and one ext4
disk. The 32-core AMD EPYC was shared, at a load average of 74 to 109, so wall times are poor and noisy. The driver was a throwaway
program; `bin/nareva bench` gives the figures that can be repeated. Where two figures stand, they are from two runs.

| Figure | Result |
| --- | --- |
| First commit after the leader is paused, 5 times | 1.36 to 2.05 s |
| First commit after the leader is killed, 5 times | 1.93 to 2.30 s |
| Elections during 7 bursts of 100 concurrent 12 MB uploads | 0 |
| Third burst: wall time | 4.6 s; 7.5 s |
| Third burst: CPU for one payload, on all three replicas | 0.16 s; 0.21 s |
| First burst: the same | 0.45 s; 0.47 s, of which about 0.18 s is the JIT compiler |
| A burst with one follower paused | 3.2 s |
| Commit of a small command, median of 300 | 6 to 14 ms |
| Idle CPU: 4 s after the start; after load | 4 to 7% of a core; 1.1 to 1.8% |
| Idle threads and peak RSS, before any load | 33; 200 MB |
| Peak RSS after the bursts: leader; follower | 400 MB; 300 MB |

Limiting concurrent payload fsyncs to 16 cut the leader's threads during a burst from 135 to 77: the JDK adds a carrier for each virtual thread
in an fsync. Not tried yet: pooled direct buffers (each chunk is a new heap array, which is what fills the heap), and Netty without gRPC.

## Wrong guesses

- "If no replica has an uncommitted entry's payload, every disk has lost it." A paused follower woke up and handled an old append
  whose payload had been committed and cleaned up since. Appending it was right; the error message was not.
- "A payload can go as soon as its cleanup is applied." A restart lowers the commit index to the last one in the log, and as a
  leader that replica would be asked for the payload again. Deletion now waits until the commit is recorded on disk.

## Do the tests find bugs?

Six bugs were planted together: no log check in the fence's vote rule, no quorum for reads, no payload check before an append, no
repair of the open segment, no lowering of the match index, and no truncation before a snapshot. Twelve tests failed, at least one aimed at
each of the first five. The sixth went unnoticed, because its test never checked which entries remained. That test now writes the
conflicting log itself and reads the segments afterwards, and fails with that bug alone.

`RandomFaultTest` with `-Dnareva.faultCount=36` (72 faults over 3 and 5 replicas) passed on its first run. Disk failures are tested
by making a directory unusable; a really full disk and a failing fsync were not.
