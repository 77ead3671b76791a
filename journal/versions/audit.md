# The audit

**Problem.** Verify a day of history (72 versions of 1,400 contributions at 4,000,000 values) quickly, in bounded memory, from
public data only. The server step is sequential: each version needs the previous optimizer state.

## What to download

| Option | Traffic for 72 versions | Consequence |
| --- | --- | --- |
| Aggregates only; recompute each state and compare hashes | 1.2 GB (computed) | The steps run in sequence. A replica that serves altered or missing weights passes. |
| Every file | 3.5 GB | A version needs only its predecessor's served state, so versions are independent. |

We chose the second and did not build the first: an audit that passes while a published file is wrong would surprise its user.
Eight versions are in flight. The checks that need the whole prefix (spend, round order, republished models) are applied in order,
so the reported violation is always the earliest.

## Memory

Wrong guess: that a window of 8 versions, at two 16 MB arrays each, bounds the process. It bounds the live data, but the JVM grew its
heap instead of collecting the HTTP client's buffers. Same history, on a shared 32-core EPYC at a load average of 80 to 130:

| JVM options | Elapsed | Peak resident |
| --- | --- | --- |
| Serial, no limit (three runs) | 18.8 to 20.7 s | 3.8 GiB |
| Serial, 600 MiB | 12.3 s | 768 MiB |
| G1, no limit | 11.8 s | 2.2 GiB |
| G1, 640 MiB, chosen (six runs) | 10.8 to 17.0 s | 793 to 865 MiB |

The load makes the times too noisy to rank the collectors. G1 was chosen because it needs no contiguous generation for a large
model's arrays. The CPU profile is flat: SHA-256 is about 19% of the Java samples, Ed25519 about as much, and the mask about 10%.

## A check that the design lacked

The fingerprint is computed modulo `q`, so adding `q` to one value of the aggregate preserves it. The norm bound has enough slack
to miss that too, and the server step would then move one weight by a large amount. The audit therefore requires every value to
be within `q / 2`. `TamperingTest` has the case, in both directions.

## When training has finished

The national tier first reported `BUDGET_EXHAUSTED` if some site could not pay and none had checked in. That was wrong in both
directions. One exhausted site during an outage "finished" training. And since sites miss different rounds, they run out at different
times: the rest kept checking in, below the floor, and every round was refused as `BELOW_FLOOR`. The rule is now that the sites that
have not declined for their budget, in regions that still have 8 of them, are fewer than the floor.
