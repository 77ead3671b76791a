# Outages in the fault campaign

**Problem.** The generated campaign passed while an outside check found a lost version, false charges and stalls. It left every outage of a whole tier out, as one that
"may legitimately stop training", and its checker had no rule that a stall or an extra charge could break.

**Faults.** Restores of a whole group from one replica, partitions from named peers or one port, capped links, and slow or hung fsyncs.

| Way to delay an fsync | Verdict |
| --- | --- |
| A hook in the product | Rejected: roles hold no test hooks, and Ratis's own fsyncs would escape it |
| A preloaded C library | Rejected: `bench` would need a compiler |
| A Java agent on `FileChannel.force` | Chosen. It misses SQLite's native fsync, and delays no read or write |

**Checks.** P8 and P9 need durations, which no rule had used. They read only the runner's clock. Both are conservative: a node under a partial fault is neither healthy nor down, and
a restarted replica counts as fenced until its group was healthy for 30 s.

**Results.** Before the witness rules changed, seed 1 broke P8: one region stayed down, and nothing was served for 183 s. Seeds 2 and 3 passed on that code too, so the campaign did not reproduce the
lost version; `IncompleteBackupTest` does. With the new rules, 31 of 34 seeds passed on separate machines. The other three restored a backup from before the runner's own `resume`, and
stayed paused as documented. The runner now repeats that command after a national restore; another model reviewed the change and had it narrowed to that case.
