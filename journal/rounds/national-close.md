# The national tier closes the round

A region knew only its own receipts. It guessed its share of the floor, and under a period of a minute or more waited 30 s for every dropout. `tenth.json` took 33 s.

The national leader now sums the regions' counts, and tells each which sites it may omit. The counts travel in heartbeats, so a disconnected region's receipts stop counting.
The national log also has each receipt, but no seal waits for that commit.

| Margin for an early seal | Result |
| --- | --- |
| None | `close.pml`: the loss of one region refuses a round that waiting would have saved. |
| The largest region to spare | The first design. `tenth.json` has 126 receipts, a floor of 94 and a region of 63, so by arithmetic every round waits 30 s. So does any federation of one or two regions. |
| Any other region that can still be lost, and whose loss the silent sites could make up for | Chosen. `close.pml` finds no avoidable refusal after one loss. |
| The same, with a sealed region counted as safe | Not built. It would save the wait below, and lose the guarantee for about a second of each round. |

The price is an order among the seals. In `tenth.json` three regions wait for the summary of the region of 40, which took 0.2 to 0.4 s.

## What it costs in omitted sites

`OutageSweep` runs the real detector and policy on 400 seeds. One site of 40 has an outage in a round of 2 to 3 s with a margin, and reconnects within a further second. No straggler delays the seal, which is the worst case.

| Outage | Its release is lost |
| --- | --- |
| 1 and 2 s | 0% |
| 3 s | 34.5% |
| 5 s | 98% |
| 10 to 30 s | 100% |

The mean seal is at 5.2 to 5.7 s. A longer training raises the timeout to a tenth of the round's age, which this sweep does not cover.

On real processes, with the paced heartbeats: one run of `experiments/workloads/short-outages.json` on `9fdd8c85`, on a shared machine with a load of 60 to 80. Each round cut off one site in a region of 80 and one in a region of 12,
about 1.4 s before their releases. After 2 and 3 s both were included. After 4, 6, 10 and 30 s both were omitted, and those rounds took 7.2 to 11.3 s.
