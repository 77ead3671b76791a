# The witness quorum

## Problem

0.2.0 stored a record at a third of the regions. A recovery counted only *confirmed* regions, whose leader had stored the latest record in its current term,
and otherwise needed all. After a restart of every server, a first start, or a national restart with one regional election, one missing region
therefore stopped all training and `latest`. The only way out needed the root key.

## Options

| Option | Answers needed of 36 | Outcome |
| --- | --- | --- |
| Confirmed regions | 25, or 36 after a power failure | Removed. It survived restored regions in any order of starting, but every ordinary outage paid for that. |
| A third stores, no confirmation | 25 | Kept only until a whole chain is stored under the new rule. P8 promises progress with a majority. |
| Half store, a majority answers, the others get 30 s | 19 | Chosen. A number can be reused if a national majority and a region lose data while every other copy is unreachable. |
| The waiver in the log | | Rejected on paper: a backup would restore it into a later recovery. It stays in the leader's memory. |

## What followed from it

- `latest` is the newest witnessed version. A restored group may have served a record that it does not know as witnessed, so `latest` waits
  for the last adopted one. Without that wait, the simulation shows a reader an older version at seed 0.
- Skipping the wait for the other regions, with a restored region in the majority, breaks P5 at seed 42. That is the stated limit.
- A waived or restored region can hide a claimed generation, which could then be used twice. A generation is therefore also above the Unix time.
  The simulation stops that clock unless an answering region has lost data.
- Tests that read `latest` directly after a round's commit had depended on its wait for the witnesses.

## Details that a review by another model changed

- After the upgrade, a recovery keeps the larger quorum until a head says that it was stored under the new rule. That flag was unsigned, so one region could have set it. The sender's signature now covers it.
- The claim of a generation had a timeout of 3 s, after which the whole wait of 30 s was repeated.
- `resume` was accepted during a recovery, which then restored the regions' pause.

## Idle work

The leader repeated its update to each region every 5 s, with a new signature each time, and every replica checked every record's signatures each second. The update is now signed once, and its interval doubles up to a minute.
Followers take the newest signatures from the witnessed head, so only the leader collects them: 4 calls for a version among 5 replicas, instead of 20. These changes were not timed one by one.
