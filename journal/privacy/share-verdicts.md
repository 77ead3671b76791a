# Judging reports of unopenable shares

## Problem

Any key holder's report barred a site. The exception, a holder that opened nothing while 5 others did, counted that holder among the first
5 replies and then waited 100 ms. So one liar got a whole region barred when two honest holders were 300 ms late, and single sites at any
time. `FaultyKeyHolderTest` reproduces both on 5d5af29.

## Options

| Option | Result |
| --- | --- |
| Wait longer | Slows every round that has a slow holder, and leaves lies about single sites. |
| Bar on 3 reports, ignore fewer | Protects honest sites. But a site that corrupts 2 shares while one holder is down stops every round, as do two sites that corrupt 3 between them. `ShareVerdictTest` keeps it as a planted bug. |
| The holder proves its report with its round key (not built) | One site and a dishonest aggregator would obtain all 7 keys. |
| The holder proves it with one decapsulation (not built) | A decryption oracle, and ML-KEM's implicit rejection gives no proof for an invalid ciphertext. |
| The site answers with its sealing randomness (not built) | Sound, but the site must keep that secret and stay online after its receipt, which the protocol otherwise never needs. |
| Accept on 5 empty reports, bar on 3 reports, otherwise suspend the fewest sites | Chosen. |

## Details

- Five empty reports leave at most 2 against any site, so no later reply matters. Without faults the wait is the same as before.
- Two liars plus one holder that is down look exactly like a site that corrupted 2 shares. No rule can protect the honest site there and also
  make progress. So that case gets a suspension, which expires, and never a bar. It doubles from 4 to 128 rounds, so a site that persists
  disturbs one round in 129.
- Choosing the fewest sites bounds the damage: with at most 2 faulty holders, no more sites are excluded than are faulty. They may be the wrong ones.
- The first design judged each summary alone. Two summaries can each have 5 holders and no 5 in common, so a round that fails to unmask is judged again as a whole.
- It also let one liar suspend everyone while 2 holders were down. A verdict now suspends at most a quarter of its sites, or none.

## Measurements

`ShareVerdictTest` checks all 78,125 combinations of 7 holders that are silent or report any subset of 2 sites.

Fault-free rounds: `bin/nareva bench`, 2 regions of 12 sites, 16,384 values, single replicas, median of rounds 11 to 60, run alternately on a
32-core virtual machine with a disk. Other builds kept its load average near 180, so only a large difference would show.

| | Round, s | `publish_s` |
| --- | --- | --- |
| Before | 0.89, 1.09, 0.93 | 0.25, 0.31, 0.27 |
| After | 1.08, 0.94, 0.72 | 0.33, 0.27, 0.16 |
