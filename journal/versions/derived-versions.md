# Each national replica derives a round's version

## Problem

Followers signed the weights that the leader sent. With the new check removed, all five forgeries of `DerivedVersionsTest` get a signature.

Recomputing the server step is not enough. The sites' fingerprints are 5 public linear forms, so Gaussian elimination on 6 coordinates gives a changed
aggregate that passes the audit's fingerprint and norm checks. The test does that.

## Options for the aggregate

Only the last was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| A challenge to the regions after the commit | Regions delete their data at the receipt, and one that is down would block the signature. |
| A collision-resistant linear hash | It needs short differences. The norm bound allows arbitrary changes to many coordinates. |
| Followers add up their copies of the summaries | The leader supplies those copies, and can change them in the same way. |
| Regions sign their summaries, and each replica fingerprints them with a secret seed | One signature, one hash and one pass for each summary, as it arrives. No extra message, and 5 integers of state each. |

A follower accepts a pushed file on the leader's CRC32C, so it must hash each summary itself.

## Consequences

- Summaries are kept until the version is witnessed, and are needed to validate it. So the state keeps one majority-signed head, under which a replica signs
  earlier records. That would let a later valid record vouch for an invalid one, so a signature now requires all earlier records to be valid. The cost is that
  an invalid committed record stops the chain until a restore. The leader therefore verifies its record before the commit.
- The inputs have their own log entry, so that followers derive while the leader does.
- Derived files are *reserved* until the version is witnessed: kept, and not fetched. Afterwards the existing repair applies, with derivation as its fallback.
- The packed aggregate is stored beside the derived files, which adds about 7 MB to each version's 49 MiB.

## Measurements

`bin/nareva bench workloads/national-delay.json`: 4,000,000 values, 5 national replicas 20 ms apart, 6 rounds. The runs alternated, on disk, on a shared 32-core AMD EPYC
whose load average fell from above 150 to about 30, so only the third pair is a fair comparison. Each time is the median of a run, and its worst round, in seconds.

| Pair | Design | `publish_s` | Unmasking to commit | Unmasking to first read | National CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 | Replicated files | 3.89, 4.83 | 1.87, 2.10 | 2.33, 2.60 | 67 |
| 1 | Derived | 1.87, 4.19 | 0.71, 1.35 | 1.35, 1.99 | 74 |
| 2 | Replicated files | 3.90, 5.65 | 1.88, 2.28 | 2.30, 2.98 | 84 |
| 2 | Derived | 1.30, 3.19 | 0.54, 0.81 | 0.92, 1.40 | 80 |
| 3 | Replicated files | 1.11, 1.38 | 0.62, 0.66 | 0.77, 0.83 | 49 |
| 3 | Derived | 1.00, 2.05 | 0.37, 0.61 | 0.75, 0.95 | 67 |

In the third pair the commit is 0.25 s earlier, but a reader gains nothing, and the worst round is slower.

## Two versions with one number

Not closed. Two signing quorums of 2 in 3 may share only the leader. The regions' write quorums need not intersect either. Key holders' quorums do, but the
holders keep no durable state, so a restart would let one approve a second successor. Requiring all 3 signatures would make any crash stop reads.
