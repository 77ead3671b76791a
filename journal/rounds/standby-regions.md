# A standby adopts a region

When all replicas of a region died in mid-round, everyone waited for the deadline and the grace: 110 s in the outage cases, and 18 minutes at the defaults. Its releases were wasted, and its hospitals got no model
until the root key moved them. A partition of half the regions refused the round. [standby.md](../../docs/design/standby.md) has the design that was built.

## Results

One loaded 32-core machine, shared with other runs, with data on disk. One run each, at `e28f328c`. The outage cases have 4 regions of 10 sites and a training duration of 10 s.

| Case | Round | Sites | Wasted releases |
| --- | --- | --- | --- |
| Healthy | 10.7 s; the first 12.0 s | 40 of 40 | 0 |
| A region is killed after its first receipt | 17.4 s | 40 | 0 |
| The next round, with it still dead | 10.7 s | 40 | 0 |
| 2 regions lose the national tier 2 s after the spec | 10.8 s | 40 | 0 |

`region-loss.json` ran three times, at load averages of 45 to 150. Each round had all 125 sites that did not drop out.

| Run | Round 1, no fault | A region is killed | At the standby | A region is isolated | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 25.2 s | 17.5 s | 13.5 s | 17.8 s | Failed: round 1 was over the limit of 25 s |
| 2 | 15.5 s | 22.1 s | 7.4 s | 17.7 s | Failed: that build's checker did not know the standbys yet |
| 3, at `57bfe749` | 10.7 s | 21.1 s | 7.8 s | 17.3 s | Passed |

The version follows the fault by 14 to 16 s: 6 s until the move, and 7.3 s in which the standby waits for the dropouts, which it has never heard. A shorter first wait is the next gain.

## Options

These were compared by reading the code, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The standby's state | A nested `GroupState` for each adopted region, and a view of `LocalReplica` on it. The transitions, the policy, the uploads, the sum and the summary run unchanged. | Adding the sites to the standby's own list: the two regions' seals and 8-site rules would be coupled, and a return in mid-round would need a second list anyway. |
| How long an assignment lasts | Until the next move, also between rounds. Sites check in ahead at the standby, so later rounds cost nothing more. | One round: each opening would repeat the search, and compute the floor without those sites. |
| The timeout | 6 s, counted only while the leader hears the target. That one rule covers a national failover, a stall and the leader's own outage. | The failure detector's 10 s, and 10 s more if it hears nobody. It would leave 3 s of the allowed 15. |
| When a region returns | Between rounds, or in a round if the standby has under 8 of its sites | At once: every upload would be repeated. Only between rounds: a firewall that admits only the own region would turn a restart of 7 s into a lost region. |
| A site's search | `GetStatus` at one replica of each other host, after 4.5 s | Leader discovery at each: 6 handshakes for each site instead of 2, during every long national election. |
| Handover | The assignee asks, and the holder uploads as the site would | A download by hash needs a second path into the store. A push needs the holder to know of the move, but it is usually the one that is cut off. |
| Which group speaks for a region | One header, and the assignment number in each message that decides something | The number in the header: a retry from before a move and a return would get the new number. |

## What the first design missed

- **Copies of a summary left before its reservation.** They went to the followers in parallel with `Reserve`, so a replaced group could send a second sum. They now start after it. The upload to the leader always did.
- **A group that was cut off cannot know that its region moved,** and a national tier that has lost its disks cannot tell it. So "a round with a move is not covered" is not enough for P4. A round without the group's own accepted summary now needs the other hosts' records.
- **A sealed round ended as delivered at the next opening** unless the national tier listed the region as omitted. After a move it is not omitted, but its list may differ, so a waiting site could get a false receipt. A changed assignment now refuses that round.
- **A receipt batch carries its group's watermark,** and was stored under the region's id. Under a standby that would have overwritten the home group's register.
- **A site with a receipt reports that it has finished,** which a group without its payload took for `PAYLOAD_LOST`. A required site cannot decline.
- **An idle site sent a heartbeat every 14 s once its group had sealed.** It would have noticed a silent failure of that group too late. It now keeps 4 s until the summary is delivered.
- **My first policy refused for too few sites without the required payloads.** The model has that guard for refusals too (`standby-no-required-sites`), which showed the difference.
- **A removed region moved for ever.** The ended round still listed it, it had no host, and a pending move held back the opening. `SpendRecoveryTest` found that.
- **A standby that adopted a region again first showed its old round,** which sent a waiting site to the dead home group for 4.5 s. The simulation found that.

## The model

`verification/standby.cpp` differs from the first model where the code does: a group keeps its acceptances when the region returns, and a move reopens its seal or refusal. That needed two more rules, each with a check:
the group drops what a final list lacks, and it keeps its payloads after its own refusal. The search of 3 groups and 3 moves has 6.9 million states.
