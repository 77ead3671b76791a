# The aggregator's structure

## Problem

A leader can die at any of nine steps, in either tier, and its successor must finish the round. The obvious structure is a
thread that walks through the steps, plus recovery code that finds where the predecessor stopped. That gives each step two
implementations, one of which runs rarely, and it cannot be driven by a simulation.

## Decision

Safety lives in a pure transition function over an immutable protobuf state, which is also the snapshot. Progress lives in a
pure policy that maps that state, elapsed times and the set of silent sites to the *set of actions needed now*. A runner keeps
one virtual thread for each action in the set and interrupts the ones that leave it. A failover is then only a new process
evaluating the same policy. The first run of whole rounds, with 3 replicas in each group, passed without a fix.

Copying the state for each command costs a list of one region's children, which is small beside the command's fsync.

## Alternatives considered on paper, not built

| Question | Option | Why not |
| --- | --- | --- |
| Deadlines across a failover | The leader's wall clock in the `open` command | A successor whose clock is an hour ahead would seal at once and waste every site's spend. Each replica notes its own monotonic time when it applies `open` instead. A restart then only delays. |
| Check-ins | Leader memory only | The reply carries the site's highest header and must be linearizable, which costs a quorum round trip anyway. Committing it also keeps the count across a failover. |
| Heartbeats | In the log | 1,400 commits a second for nothing. They stay in leader memory, and a new leader starts the silence timers again. |
| Running sum | On every replica | Three times the CPU and memory in every round, to save one rebuild after a failover. |
| Regional model cache | Each replica downloads its own | Three times the national tier's egress. Naming the model as a payload of the `open` entry reuses replication and repair. |

## Gaps found in the design while writing it

- **A paused leader.** With one replica, or a pause shorter than the election timeout, a leader resumes and sees every site as
  silent. The loop treats a gap of over 1 s between its own ticks as a restart of the timers.
- **One faulty key holder could bar every site**, since any report of an unopenable share bars its site. A holder that opens none
  of a region's shares while 5 others do is now ignored. One that lies about single sites can still bar them; it is then
  causing refusals, which the trust model allows, and the operator sees the cause.
- **A hash mismatch is not always the site's fault.** The stored prefix is not fsynced, so it can be garbage after a power loss.
  The first mismatch in a round restarts the upload, and only the second refuses the site.
- **The last acceptance seals the round**, so a site whose receipt was lost would have been told `ROUND_CLOSED` although it is
  listed. `Reserve` returns the receipt until the next round opens.
