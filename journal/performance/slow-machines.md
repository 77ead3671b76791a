# One slow machine decides the round

**Problem.** With the control path on events, 35 of 36 regions sealed within 8.5 s on the 97 machines, and one took 12 to 27 s. The late region changed with each set of machines.
Its leader's disk and link trials looked healthy. All rows are `main.json`, with every eligible site included; all but the first used the same machines.

| Code | Rounds, s | What was late |
| --- | --- | --- |
| `bbb2d72`: streams, two copies | 12.8, 14.3, 9.8, 13.0, 9.1 | The largest regions, and their failovers |
| `176d7e6`: 24 upload slots, reused files | 11.6, 15.2, 11.9, 11.5, 11.4 | A site that got its slot last dropped out last, and then cost 3.25 s of silence |
| `55ef682`: no slots | 15.8, 13.5, 19.0, 15.0, 17.5 | Region 1, whose leader's machine had 0.6 s of steal time for each second of work |
| `84f9553`: steal time moves the leadership | 11.2, 10.3, 10.2, 10.2, 10.4 | The failover region in round 1 |
| The same | 12.1, 10.0, 9.8, 16.1, 21.8 | A second change of leader at 7.4 s; then region 1 |
| The same | 19.6, 15.2, 12.3, 26.7, 28.7 | Region 1, whose leader kept one copy target although uploads flowed at 20 to 50 MB/s |
| `e36c834`: a copy target is replaced at 120 ms a call, not 300 | 9.5, 9.9, 9.5, 9.5, 9.5 | |
| The same | 9.8, 10.2, 9.8, 8.9, 9.1 | |
| The same | 9.7, 10.0, 9.3, 8.7, 9.9 | |

`2dc7599` ran between those last six runs, with worst rounds of 13.6, 18.7, 20.8, 13.8 and 14.0 s. So the machines were slowest in the middle, and the last three runs may have
met less of that. The gain of the lower threshold is therefore not isolated, and neither is that of the steal rule.

**Decisions.**

- The leader's health includes steal time from `/proc/stat`. A timed computation would also measure the leader's own load, which moves with the leadership.
- Steal time does not count once the round has an acceptance. Transfers that late cost up to 2 s, since the successor adds every payload again in a cold JVM.
- Twelve calls of 512 KiB are in flight to a follower, so 300 ms a call tolerated 20 MB/s. 120 ms is 50 MB/s; a 1 Gbit/s link needs 50 ms.

**Wrong guesses.** That the disks were slow: on the first set of machines, all 72 stored at least 570 MB/s. That the leader was always the slow machine: a follower or the link to it does the same harm.

**Key holders.** In a profile of `bbb2d72`, the compiler threads were 54% of a holder's CPU, and its first approval took 0.42 s in uncompiled vector code. With a site's compiler
options, a scalar sum and each share delivered once, holders fell from 0.018 to 0.013 CPU seconds a contribution, and that approval to 0.19 s. The three were not measured apart.

**Left.** From the last seal, a summary takes 0.3 to 0.8 s to be accepted, and a saved version 0.4 to 0.9 s to reach a reader, even with almost no bytes.
A quarter of a mid-sized region's CPU in five rounds is compilation.
