# Pacing a region's batches

## Problem

In `overload.json` a region gets about 5 releases a second. `GroupCommit` batches only what arrives during a commit, so nearly every grant and reservation had its own log entry, with two fsyncs, and its own
call to the national leader. Each event also evaluated the policy over all sites, which took 14% of a region's CPU time. Each region sent the key holders a few shares every second, and a call costs a holder more than those shares do.

## Decision

A delay is free while the seal waits for other sites anyway. `BatchPacing` derives three intervals from that:

| Between two | Interval |
| --- | --- |
| Log entries with sites' commands, or batches of headers | 8 ms for each site that is still training, less those that are delivering; at most a twentieth of the round's age, and 400 ms |
| Evaluations of the policy, unless a deadline is due | A quarter of that |
| Batches of under 64 shares | 100 ms for each undecided site, until the seal |

The delivering sites are subtracted so that a queue for upload slots never waits for a commit interval. The constants were chosen, not tuned.
Rejected on paper: a pause in proportion to the last evaluation's duration. That rule exists, but a thread that wakes gets a core at once, so it does not notice a saturated machine.
