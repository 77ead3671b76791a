# An independent test of the checkpoint, grants, draining and the majority restart

The tester wrote none of these mechanisms. Each run used `testing/regression/history/run.py`: 30 sites in 3 regions, groups of 3, and 7 key holders, as processes on one
32-core machine with a load average of 45 to 85. Each figure is from a single run.

## Gaps in the existing scenarios

No history touched a key holder's disk or started a majority from old disks. Both checkers allow a payment up to 30 s after its cause, where P9 says 2 s, and the bench's `ungranted_release` takes
the grant's age from the site itself. The scenario `outages` now removes every region instead of most, so it no longer covers a round that loses its floor while one region runs.
Three new scenarios cover these. `grants` bounds a payment by about 7 s, so the 2 s still rest on unit tests and `grant.pml`.

| Promise in the manual | Step | Result |
| --- | --- | --- |
| No loss of aggregators' disks takes a version back, with 2 faulty holders | All national disks old or empty, one holder old and one empty, at once | Held |
| An emptied holder catches up by itself | 2 emptied in mid-round, during other faults | Held |
| With 3 or more empty, nothing is served until `reseed` | 4 holders and the national group emptied | Held, and no number was reused |
| A rolling restart of holders wastes no release | 4 drained during rounds, 3 during a pause | Every round of the first had 30 sites |
| "Ready" and "Healthy" are true | 2 holders cannot write | **Broken**, and fixed |
| A majority restarts with no operator | Both tiers without their leaders and 2 holders; beside a paused leader; every server, with a minority left down | The next version took 6 to 17 s |
| An old majority loses nothing | 2 old disks start 25 s before the current one, in each tier | Held |
| No payment for a release that cannot count | 6 outages during training | No affected site paid. Sites of unaffected regions did, and every payment of the run was in a saved version. |

| Scenario | Commit | Versions | Reads | Findings |
| --- | --- | --- | --- | --- |
| `key_holders` | `c261b2ff` | 38 | 20,134 | `ready_with_failed_disk` |
| `key_holders`, seed 2 | `28ced250` | 38 | 20,243 | None |
| `majorities` | `c261b2ff` | 42 | 28,880 | None |
| `grants` | `833ddfab` | 16 | 21,557 | None |
| `continuous`, 62 faults | `c261b2ff` | 30 | 19,808 | None |
| `continuous`, seed 3, 49 faults | `28ced250` | 32 | 16,816 | None |

## The key holder that could not write

Key holders had no disk before the checkpoint, so neither `/readyz` nor `status` looked at one. A holder whose writes fail issues no key and stores no certificate, yet it was ready, and the federation "Healthy".
`CheckpointFile` now remembers a failed write. Clearing that only at the next successful write would leave a repaired holder unready for a whole pause, so the check retries the write itself.
It does not probe a disk that has not failed yet, and it does not detect a write that hangs.
