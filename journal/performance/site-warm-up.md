# A site's first round, and a straggler's upload

## The first round

**Problem.** In round 1 of the main job the median release left at 3.5 s and the last at 6.4 s. Later medians were 1.8 s. The release code was not yet
compiled, and `SlowStart` made all sites of a process wait while its first 4 releases ran one at a time.

**Choice.** `ReleaseWarmUp` runs the copy's decoder and `ReleaseBuilder` on zeros at start-up, and `SlowStart` is deleted from the product. The warm-up's spec has round 0
and discarded keys. It reads no record, so its duration reveals none, and it touches neither the ledger nor the network.

40 sites in one process, 20 Mbit/s links, all nodes on 8 cores of a loaded machine, two alternating pairs of runs. Seconds from the opening of round 1:

| | Last download | Median release | Last release |
| --- | --- | --- | --- |
| `SlowStart` | 1.5, 1.1 | 4.1, 3.8 | 5.5, 5.1 |
| Warm-up, and the [smaller copy](../versions/training-copy.md) | 1.3, 1.0 | 2.5, 2.1 | 4.8, 3.7 |

The smaller copy accounts for the first column's 0.2 s, so the warm-up gains about 1.5 s at the median. Round 2's medians were 1.4 and 1.2 s, so round 1 is still about 1 s slower.
That was not profiled. Spec verification, the ledger's first write, the workspaces' page faults and the benchmark's observers still run for the first time in it.

One later run with modulus switching gave a median of 1.9 s and a last release at 3.3 s. On 32 cores, where 32 sites run at once, the gain is smaller: medians of 5.5 and 5.0 s, against 6.1 s
with `SlowStart` and 1.3 s in round 2. The likely cause is contention in code that is still cold, which is the next thing to profile.

[site-cost.md](site-cost.md) rejected a warm-up because it moves CPU time out of `cpu_s`, which excludes start-up. That still holds: `cpu_s.site` fell from
23.6 to 22.4 s in these runs, and that is no saving. The warm-up also delays a site's start by the time of one cold release, which was not measured apart.

## From release to receipt

24 sites, 4 of them at 10 Mbit/s, where the 7.0 MB payload needs 5.63 s. From the history of rounds 2 and 3, on a heavily loaded machine:

| Step of a straggler | Seconds |
| --- | --- |
| From the ledger entry, which the report calls the release, to the offer at the end of the training duration | 0 to 0.09 |
| The reservation: one round trip, and parallel commits in the region and the national tier | 0.19 to 0.42 |
| The upload beyond its 5.63 s: one round trip, fsync, verification and the acceptance's commit | 0.09 to 0.26 |

The link stays full, so flow control is not the cause. The reservation is the largest part, and is unchanged: sending bytes before it would release
an update whose spend no tier has recorded, and sending it before the duration ends would show how long building took. The remaining option is a faster commit.

## A crash at start-up

Campaign seed 77 corrupts the next file that a restarted site stores. That was the warm-up's scratch payload, whose failed self-check ended the process. The warm-up had
caught only the failures that were foreseen; it now catches all. The seed then passed 24 times of 24, and 5 of those runs logged the skipped warm-up. `ReleaseWarmUpTest.scratchFileThatLosesItsContentDoesNotStopTheSite` covers a damaged scratch file, but no unchecked exception.

## Later

[drawing-ahead.md](drawing-ahead.md) measures the warm-up again. Its static count of 8 sites is gone: the sites of a process now divide 16 small releases, and each builds at least one.
