# Testing grants, changes of the voters and tasks

A model tester who wrote none of this code ran the real programs against [P1 to P9](../../docs/design/promises.md), on a shared 32-core machine with a load of 25 to 140. Each run was made once.
Build A is `add4f15c`, B is `2e80e322` merged with `a7f90a5a`, and C is `6091623b`.

## The independent checker

`testing/regression/history/run.py`, unchanged:

| Scenario | Build | Result |
| --- | --- | --- |
| `standbys_and_faults --seed 31 --duration-s 210` | A | Passed: 52 versions, 1,438 contributions, 23,831 reads, 7 regional outages and 11 other faults. No round was refused. |
| `majorities --seed 32 --duration-s 1` | B | Passed: 21 versions, with a national majority on old disks. Two rounds were refused for too few key holders, in a run that restarts every server. |
| `grants --seed 33 --duration-s 1` | C | Passed: 17 versions, and no payment from 2 s into any of its 6 outages. One round was refused for too few key holders, in a run that kills 3 of them. |

## Grants

**A starved slice.** 4 regions of `overload.json` (556 sites) ran on build B under `taskset` with 2 cores, in rounds of 50, 34 and 31 s. Every round had every site, and the checker passed.
The 1,668 payments had a median grant age of 1,356 ms and a maximum of 1,800 ms, against the limit of 2,000. The two earlier reports came from some 45,000 payments, so this sample
cannot show that their cause is gone. The build before the change was not run on this slice.

From reading the code:

| Question | Answer |
| --- | --- |
| Can a site pay on a stale grant? | No path was found. Both hops count from the requester's own send time, and `keepLongerGrant` only repeats an expiry that was already issued. A stall between the last check and the ledger's fsync is unbounded, as before, and no checker sees it. |
| Can a deposed leader renew? | For up to 1.8 s after it last applied an entry, since the national lease goes to any replica of the assignee. That age counts from the application, not the proposal, so a leader that resumes from a pause with an unapplied entry can renew once more. Its successor then accepts the release. Only a second copy of the site could pay in vain. |
| Is the checker as strict? | Stricter. The limit is the same, and the age counts from the arrival or from 1.8 s before the expiry, whichever is earlier. `FutilityCheck` no longer skips a process without a receipt. |
| Can it report a valid payment? | Rarely. It takes the last grant to arrive, and the first grant of a new stream can be shorter than the one that the site's thread has just checked. |

## Growing and shrinking

On build B, `nareva up` ran 18 sites in 2 regions with two tasks of 4,000,000 values. Following `enrolment.md`, the national group and one region grew from 3 to 5 replicas, and then shrank to 3.
In each change, both leaders were killed after a step, and started again 8 s later. Then the last original replica of each group was killed. A reader polled both tasks' `latest` at both groups.

- All 48 rounds were saved with all 18 sites. No read went back or differed, and both new national replicas served each version that the reader had seen.
- `audit` passed from roster 1, from roster 3, and from a state file that preceded the changes.
- The regional leader died between the two steps of the shrink. The region moved to its standby, and that round's uploads took 8.7 s. That is now a known issue.
- **Fixed:** after the shrink, every site logged `INVALID_SIGNATURE` in each round. It kept the last announced version for ever, and verified its old signatures under the new roster.
  Training was not affected. The announcement now ends with the next opening.
- A wrong guess: rounds slowed from 2 to 12 s after the growth. The script had started the new replicas without the optimizing compiler, which the SIMD loops need.

Not run: `restores` and `key_holders`, so no replica's disk was emptied; regional outages at the steps that seed 31 did not draw (it drew only the spec and the summary's delivery); a disk lost during a change of the voters, the slow links, and the history checker with several tasks or a changing group, for which it has no scenario.
