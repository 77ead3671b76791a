# A slow link moves the leadership, and equal links do not

**Problems.** A leader whose link to its children or to the national tier was slow stayed, since those steps only succeeded or failed. And with every uplink at 400 kbit/s, the leadership moved 7 times in one round:
the leader's trial waited behind its own summary, while the idle followers passed. On a cluster, the steal time moved it 27 times in 5 rounds, and 219 times in 3 minutes with 300 groups.
[reachability.md](../../docs/design/reachability.md#leader-health) has the rules.

## Options for the children's links

They were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| The leader counts its incoming bytes | It cannot tell a slow link from slow sites or a busy machine, and knows nothing of a follower's link. Bytes that it sends vanish into buffers. |
| Peers probe each other's API ports | They may use another network than the sites. |
| Move once, and keep the better result | Equal links cost two moves. |
| The leader invites a site to probe | The invitation waits behind the upload. |
| A child with an overdue transfer times the leader for its share, and a follower for the whole | Chosen. It needs no counter, and equal links give equal times. |

## Results

`workloads/slow-links.json`, 2 regions of 24 sites and 1M values, on a shared 32-core machine. Seconds from the fault to `stepping down`. Every round had all 48 sites.

| Slow link | Run 1, load 30 | Run 2, load 80 to 100 |
| --- | --- | --- |
| The regional leader's to its sites, 10 Mbit/s | 16.3 | 9.7 |
| The regional leader's to the national tier, 2 Mbit/s | 7.6 | None: a standby took the region after 8.1 |
| The national leader's to the regions, 1 Mbit/s | 8.7 | None: the regions moved between standbys |
| All of a region's replicas' to their sites, 25 Mbit/s | No move | No move |
| All regional replicas' to the national tier, 1 Mbit/s | One move | No move |

Between the runs, the follower's probe was repeated after TCP's slow start, a failed check no longer silenced the reports for 10 s, and the leader tried upstream on new connections too. Those were not measured apart.

## Wrong guesses

- **"A connection that still receives bytes proves the upstream link."** The client had already forgotten the leader after a timeout, and its discovery waited behind 2 MB.
- **"One timeout is enough."** The child's own link recovered between its two probes, which moved the national leadership. It now probes the leader again.
- **"Only the leadership reacts."** A region's reports also wait behind its summary, so the national tier moved it to a standby, which ended the probes. After run 2, bytes of a summary keep a region in place.

## Fewer moves under load

- A transfer that the former leader cannot attribute to its own machine now holds that step for 5 minutes in the whole group. It was 1 minute, and only for the way back.
- The steal time covers 20 s, and does not count once an upload is reserved. A region with large payloads waits up to 30 s before it moves: one move had discarded 76 partial uploads of 165 MB.
- None of those three was measured on a cluster.
