# The control path on events

## Problem

With a model of 16,384 values, the main job took 8.3 to 9.8 s on 97 machines, and 4.0 to 6.4 s without dropouts or faults. Each site polled once a second and had its check-in
committed. The spec waited for those commits and for the regions' reports of them. Commands and headers waited for timers of 100 ms, each leader evaluated its policy
20 times a second, and a new leader restarted every site's timeout.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a site check in? | Each heartbeat says whether it would join the next round. | A check-in for a numbered round: back to back, the dropouts of the last round are missing from the count, which lowers the floor by 10% and adds 5% of noise. An announcement before each opening: a further phase, to shorten a window of 30 s in 20 minutes. |
| When do check-ins made ahead not count? | After a change of the roster or of the excluded sites. The round then opens without its spec. | Subtracting the excluded sites nationally: a barred site that is also offline would be subtracted twice. |
| Which floor do sites draw ahead for? | That of their last spec, which the next keeps within 2%. | An announced floor: it changes with each site that connects. |
| When are the keys fetched? | Before the opening, which then carries the spec. | After it, in parallel with the model's download: about as fast on paper, with a second entry and push at each tier. |
| When does the leader loop wake? | The policies compare times through `PolicyClock`, which records the earliest deadline. | A second function that computes the deadline, and must agree with the first. |
| How does a stalled leader avoid false timeouts? | It must observe the last second of each silence itself. That is also the new leader's minimum. | Detecting a stall by a late tick. |
| What if the leader hears nobody? | 10 s more. A site's first idle interval is random, so that a tail with only dropouts does not look like that. | The old rule of omitting gaps of over 1.25 s, which idle heartbeats would have triggered in each tail. |
| Margins for late heartbeats | Twice the recent delay, at most 2 s for a site's own and 5 s for a common one. Chosen, not tuned. | The old factor of 6 with no limit. It rode out gaps of 15 s on 2 cores; under default timeouts such sites are now kept only if the floor needs them. |

Fetching the keys first moves that call out of `round_s`: one round trip normally, and 0.7 s with a holder that does not answer. It also made a holder's round no proof that the
round had opened, and could bind a key to a roster that was replaced before the opening. A holder therefore reports whether its key has served a spec, and replaces an unused one.

A site with a round trip of 5.5 s used to hold each round until the deadline: its probes for the leader timed out after 5 s, but counted as signs of life. Probes now have 25 s and count for nothing.
With 8 such sites, both rounds of one run included all of them, in 25 and 23 s.

## Measured

The main job with 16,384 values, cut to regions of 133 and 39 sites and 4 rounds, with its dropouts only in the last and no faults. One idle 32-core AMD EPYC machine with a disk, three alternating runs of
`9ba213c` and `bc49054`; ranges in seconds. The steps are separate parts of the timeline, so each row shows one change's gain.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| Opening to the median release, rounds 2 to 4 | The stream and the early spec | 0.45 to 0.58 | 0.30 to 0.44 |
| From then to the median receipt | Group commit | 1.24 to 1.49 | 1.14 to 1.35 |
| Last receipt to the seal, with dropouts | Heartbeats and capped margins | 3.89 to 4.04 | 3.08 to 3.13 |
| Round 1; rounds 2 and 3; round 4 | All | 3.58 to 3.93; 2.48 to 2.81; 6.11 to 6.36 | 3.38 to 3.50; 2.14 to 2.38; 5.08 to 5.20 |
| Regional CPU of the run | All | 32.5 to 35.8 | 31.9 to 33.3 |

The ranges of the group commit and of the CPU overlap, so those gains are not established. The handover of silences was not timed by itself. On 97 machines, the sites' heartbeats every 4 s were then
two thirds of the regions' remaining idle CPU, so they are 14 s apart while the period predicts no opening.

## Wrong guesses

- Copying the state for each command looked expensive. In a profile of a leader with 39 sites and 16,384 values, applying commands took 1.5% of its CPU, the leader loop 2.2% and the handling of
  heartbeats 1%. The JIT compiler took 24%. The state stayed an immutable message.
- Batching strictly behind the commit in flight suits a region, but not a national commit of 50 ms or more. On 97 machines, 1,400 headers within 150 ms needed at least 5 entries in sequence,
  and each region 2 calls in sequence: the median reservation took 0.35 to 0.43 s, and 0.63 s in round 1. A batch now waits at most 20 ms. The national leader also merges a batch's headers into one command,
  since there the copies of 1,400 headers do count, and no longer verifies a recorded header's signature twice more. In the next run the median was 0.20 s, and 0.33 s in round 1; the three were not timed apart.
- An idle site's timeout first ran from the opening, since the opening is pushed. But a site that is cut off from only its leader notices that at its next heartbeat, up to 4 s later.
  The timeout now runs from that heartbeat, and a site sends one each second around the time at which its period predicts an opening.
- Counting a region in the early spec first gave it the 30 s of a region whose sites may have paid. One that was paused at the opening held its round for 30 s instead of 11.
  It now gets them only after it has reported that it opened the round.
