# Grant, then pay

A site paid as soon as it had built a release under a spec that could be minutes old. With half of the regions cut off 2 s after the spec, 9 of 40 sites
paid afterwards, and the round was refused. Probation and its backoffs guessed from past rounds who would deliver, kept a repaired site out for up to 64 rounds, and
still missed a site whose reservations were lost.

## What was chosen

A lease travels in the answers to the regions' heartbeats, and a region turns it into a grant. In the same partition no site paid.

| Option | Result |
| --- | --- |
| A flag "may pay" in the view | Rejected on paper: a cut-off region keeps its last flag. |
| A lease that counts from its arrival | `grant.pml` finds a late payment, since a congested link delivers an old lease. |
| A fixed lease for each hop | Rejected on paper: the national timeout for a region, the lease and the grant add up to over 2 s. |
| One expiry, 1.8 s after the oldest heartbeat behind it | Chosen. It needs a region's heartbeat every 250 ms, and no failure detector. |
| Counting check-ins for the lease | Rejected: a region whose disks hang keeps its check-in. Only a region that has committed the opening counts. |
| Always counting only sites with a built payload | Rejected on paper: it is a barrier, and adds a round trip. It applies after a wasted round, where it replaces probation. |

The region commits each grant. That costs a batched log entry, and shows that its disks work now. It also keeps a failover from granting a second copy of the site.
Java cannot allocate disk space without writing it, so the disk check demands room for all payloads instead.

## Wrong guesses

- The site first waited 1 s for its trial upload, and then declined the round. In `tenth.json`, 3 of 504 eligible releases were lost: those of sites that had dropped out twice in a row by chance.
  It now trains beside the trial. A wait of 10 s still lost one release of 504 on a machine with a load of 96, so it is 30 s.
- The national tier first refused a round as soon as a region reported fewer than 8 possible sites. The result then lacked the region's own cause.
- Deleting probation also deleted its lowering of the floor. One site that checks in and never delivers then kept 2 regions of 8 from ever training, although at no cost.
  A region that lacked its 8 twice no longer raises the floor.

The backoff of the openings after 3 unserved paid rounds stays. It is the only limit on causes that no trial reaches, such as a failing save.

## The key holders' confirmation

The lease first ignored the age of the holders' last answer. Three unreachable holders were noticed only when a call timed out after 3 s, up to 1 s after the previous one.
The answer now expires like a heartbeat, 1.8 s after its request. The leader therefore asks every 250 ms instead of every 0.5 to 1 s, and a holder answers without the lock
that a delivery of shares holds. A shorter timeout for the call was rejected: it would add to the lease instead of bounding it.
