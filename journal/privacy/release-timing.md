# Hiding the training time

A site uploaded as soon as it had trained, so its region read the record count and any crash from the arrival time. The spec was
checked only after training, so a region could repeat the measurement at no cost to the site's budget.

## Options

| Option | Verdict |
| --- | --- |
| A random delay | Averages out over rounds. Not built. |
| Build the payload at once, and hold it until the duration ends | Leaks whenever building overruns: a trainer that ended early is on time, and a hung one is late. A cold JVM needs 0.7 s to build, against a reserve of 0.25 s. Kept only for a site whose core another site needs. |
| Also build a failure payload in advance | Doubles a site's CPU. Not built. |
| Start building at a fixed offset too | Chosen. In the runs below releases left 0.15 s late on the loaded machine, equally for both sizes. |
| Train before the spec, as before | The update must then wait on disk, and training is free for the region. Training now follows the spec, which deleted the spill file, but no longer overlaps the check-in window. |

Clipping and rounding run under the cutoff, because the number of rounding attempts depends on the update. Two smaller leaks were found by reading: the worker
waited up to 2 s for a killed trainer before the next check-in, and a separate ledger mark would have cost an fsync only after a failure.

`Release.roundUpdate` and `Release.addNoise` are separate steps, and the spec is known when the schedule starts. So noise and mask can later be drawn beside the trainer.

Where sites share cores, a wall-clock cutoff would count their waits. With a CPU-time cutoff, `demo` had no overrun in 5 rounds at a load average of 300 on
32 cores, or in 3 rounds on 2 of those cores. That run took 59 to 74 s a round, and was stopped after 7 minutes.

## Measurement

`python3 experiments/release_timing.py bin/nareva`: 9 sites in their own processes, 4,000,000 values, 30 rounds, data on disk. Both builds ran twice, in the order old, new, old, new, on a shared
32-core AMD EPYC at load averages of 60 to 300. The first pair was started through `up`, with 0.7 s of work in the command instead of 0.4 s. Cells are the
median ms from the model and spec to the upload, and the AUC of telling the cases apart. Chance gives 0.5, within 0.08 in the first row and 0.15 in the others (95%).

| Cases | `5d5af29` | | Now | |
| --- | --- | --- | --- | --- |
| 20,000 and 400,000 records | 695, 6,257: **1.00** | 1,101, 8,996: **0.98** | 1,147, 1,147: 0.52 | 1,173, 1,172: 0.51 |
| Success and crash | 1,122, 456: **0.11** | 1,330, 493: **0.23** | 11,839, 11,862: 0.56 | 11,825, 11,815: 0.53 |
| Success and hang | 1,122, 11,982: **1.00** | 1,330, 11,979: **1.00** | 11,839, 11,840: 0.51 | 11,825, 11,836: 0.58 |

The time from a reply to the next heartbeat now has AUCs of 0.47 to 0.56. The load added about 100 ms of spread to uploads and 5 ms to heartbeats, so
much smaller effects would not show. No idle machine was available.

A wrong guess: the command was expected to get 4 s. Under that load its single trial took over 1.33 s, so it got the next step, limited to 12 s by the deadline.

## Healthy trainers that paid for nothing

An outside check found three ways to pay for a release of pure noise: a late spec shortened the duration below the trial's time (20 of 20 sites); the built-in trainer overran on a busy
machine (11 of 80 rounds); and a command that took 3 s after a quick trial missed the 2.8 s of the 4 s step (228 of 240 releases).

| Option | Verdict |
| --- | --- |
| Shorten the duration, but not below the trial's time | The region chooses the spec's delay, so it could bisect the trial's time from the declines. Not built. |
| Never shorten; decline from the duration and the round's age alone | Chosen. The highest step is 3/4 of the deadline, so the upload's reserve had to fall from 1/4 to 1/8, or that step would never fit. |
| Lengthen the duration after an overrun | A crafted model could cause an overrun on one record. Not built. |
| Stop the built-in trainer after a prefix of the file | A file sorted by outcome gives an update of the wrong sign. Blocks of 128 records are read in bit-reversed order instead. |
| Start as soon as a retried trial passes | The count of retries shows how close the trial is to the timeout. One rounded start-up time covers them all, at the cost of a wait of up to 3 times as long again. |
