# K55: tests that were changed after a failure

**Found by** a model that read the commit history. Another model, which wrote none of these changes, reviewed each. [K7](../recovery/k07-number-reuse.md) covers the restore schedule.

| Change | Result |
| --- | --- |
| The runner repeated `resume` after a restore | Undone. It hid half of [K16](../recovery/k16-pause-after-restore.md). A pause now fails the run once the recovery has finished. Outage seeds 17 and 27 restore such a backup, and pass. |
| A fault in `failing-leaders.json` fell from 30 s to 12 | Undone. `NamedFailureTest` runs it. |
| `SlowLeaderTest` was deleted | Restored with its link rate and assertions. Only an event's name differs. |
| `version_lost` was relaxed | Kept. The old rule reported a version whose files each had two intact copies, which P1 allows. Each file needs a majority, and now each damaged copy needs a fault on that file. |
| `leader-recovery.json` got a period, and a narrower claim | Kept. With 4 s rounds, a leader was paused 2 s after its peer's restart, for 6 s. One replica of three cannot commit, so the 5 s limit measured the peer's start. The original workload also passed once, with rounds of about 9 s. |
| `TrainerFailuresTest` rose from 70 rounds to 73 | Kept. The same commit raised the deviation by 2.1%, and the delay grows with the variance: 70 x 1.021^2 is 73.0. That is a real cost of modulus switching; no promise bounds the delay. |
| Modules are tested in turn | Open. The leadership test that failed beside the simulation was not named, and the parallel build was not tried again. |
