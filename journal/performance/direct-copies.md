# A site sends the follower's copy

## Problem

On three hosts of 4 cores, a region of 500 sites took 25 s, and 29 s with a failover. Plain TCP showed why: the leader received the 2,475 MB in 5.7 s, but needed 20.7 s to pass them on.
The path between one pair of hosts carried about 120 MB/s, with any number of connections.

## Options

Plain TCP on another set of hosts, for 1,200 MB:

| Path | s | After a failover |
| --- | --- | --- |
| The leader pushes to one follower | 9.7 or 5.3, by follower | One pair |
| Half to each follower | 3.6 | One pair, and the successor lacks half |
| Uploads spread over all replicas | 2.0 to 3.5 | One pair: 11.2 s |
| **Sites send to two replicas (chosen)** | 3.6 | The same |

Only the last helps while two replicas are left. It changes no receipt: the follower checks the hash itself, and the leader counts the copy only by a last, empty push, as before.
The leader still throttles the upload by the follower's length, so a failover repeats no more bytes.

## Which sites

A copy halves a site's rate, and would double the 4.4 s of a straggler. A throttled upload hides its rate behind a full window, as [data-path.md](data-path.md) found.
So `CopyOffload` asks a site only if it delivered its last 512 KiB in a third of a queued push's time, and if the remaining push would take 3 s. Each copy shortens the queue, so the
requests stop by themselves, and the link between the replicas stays full. A copy that needs over 750 ms for a chunk is ended.

## Measurements

133 sites on [one machine](regional-takeover.md#method), with 62 MB/s between any two replicas. One run each; the second also had a relay to the third replica, which helps only after the kill and was removed.

| s from the first upload to the offered sum | Before | After |
| --- | --- | --- |
| No fault | 11.6 | 7.1 |
| The leader is killed at 30 acceptances | 15.8 | 9.0 |

**On a third set of hosts it gained nothing:** 26.6 and 26.0 s, against 25.6 and 22.5 s for 0.5.0. There the pair carried 150 to 185 MB/s, the leader's host was 80% busy, and almost no copy started.
A leader that waits for a core makes every site look slow. Those rounds lost 8 s to [their last sites](regional-takeover.md).

On a fourth set, with the last 400 sites uploading together, the copies did start: 24.8 and 18.7 s against 33.0 and 24.2 s, for 35% more uploaded bytes. That run does not separate the two changes.

The cost is up to twice the bytes of the selected sites, and one more call for each upload of 2 MiB or more.
