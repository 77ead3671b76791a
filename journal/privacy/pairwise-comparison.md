# Pairwise masking, built and measured

## Problem

We chose ring-LWE masks with a threshold-shared key over pairwise masks on paper ([masking-scheme.md](masking-scheme.md)). The
argument had three parts: extra exchanges that each wait for the slowest site, rounds that halt when too few sites answer,
and a regional sum in the clear. Only a serious implementation of the alternative could test that. The results are in
[docs/comparison.md](../../docs/comparison.md).

## Choices that keep it fair

- Keys and shares are exchanged while the model downloads. Flower sends the model only after both exchanges.
- The last two exchanges close at the first sufficient set of answers.
- The modulus is a power of two of the same width as our prime, so a mask needs no rejection or reduction. One mask of 4M
  values, added, takes 1.4 ms; the estimate had been 3.1 ms. The price is a packing routine of its own (6 ms, and 4 ms to add).
- Sites sign the survivor list, because Nareva also withstands a server that shows different lists. That is a fifth exchange.
- When the product got the sparse training copy and tuned JVM options, the experiment got them too.

## Attempts at the server's cost

`workloads/region.json`, one run each, on a shared machine at a load average of 80 to 145. These are indications only.

| Version | Server CPU, s | Peak, MiB |
| --- | --- | --- |
| Uploads kept as lists of chunks; unmasking on all cores | 50.0 | 1,806 |
| Pooled upload buffers, and AES warmed up at start (not measured apart) | 41.5, 44.1 | 791 |
| Unmasking on 4 threads: the pool's threads fell from 13.8 s to 2.3 s | 35.5, 37.9 | 775 |
| The regional JVM options, which keep C2 away from gRPC and Netty | 25.1 | 724 |

Before the last step the JIT compiler used 16 s, and all 1,440 masks about 3 s. The cryptography was never the main cost.
Running the first releases one at a time, as the product's sites do, gave no gain that showed above the noise (92 to 106 s).

## Wrong guesses

- **"The extra exchanges make pairwise rounds slower."** They do not, on links that are slow but connected. The first two
  finish within 0.8 s, during the stragglers' download, and the last two take 0.15 s. Pairwise rounds were 0.4 to 0.9 s
  shorter than ours. Round trips of 30 ms are nothing beside a 10 s transfer.
- **"Dropout recovery is expensive."** 30% dropout adds 0.45 s to a round of 40 sites. It grows with the product of dropouts
  and survivors, so it would matter for one cohort of 1,400, which we did not run.
- **"The sparse graph is the practical variant."** With 10 neighbours and a threshold of only 6, it refused 27 of 50 rounds at
  30% dropout: one of 40 neighbourhoods under the threshold loses the round. At 40 sites the complete graph is the better one.

## Decision

The design stays, but speed is no reason for it. Two reasons survive: a pairwise region sees its own sum, and it needs 27
sites to stay online after uploading. With 16 gone, 12 of them after their upload, it refused every round and Nareva saved
every round with 36 sites. The CPU comparison does not isolate the masking scheme: Nareva's regional figure includes three
replicas that each receive, hash and fsync every upload, and a replicated pairwise server would pay for that too.

## Flower

conda-forge had no `flwr`, and the newest source that we could get was a development snapshot of 1.30.0. Its parameter
`num_shares` = 11 counts the site itself, so what we had called 11 neighbours is 10. The method is in the docs.

## Limited links, with 20-bit payloads

`experiments/workloads/dropout-{0,10,30}.json`: 100 Mbit/s, 30 ms, 2 sites at 10 Mbit/s, dropouts after masking, 3 rounds,
complete graph, commit `e10d126`. The three workloads of one design ran together, 3 s apart, on an otherwise idle machine.

| Dropout | Design | Rounds 2 and 3, s | Round 1, s | Refused | Site CPU, s | Regional CPU, s | National and key holder CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0% | Pairwise | 11.05 (11.40) | 10.6 (13.0) | 0 of 9 | 70 (95) | 19 (24) | |
| 0% | Nareva | 12.00 (12.37) | 16.1 (17.2) | 0 of 9 | 60 (66) | 71 (79) | 51 (57) |
| 10% | Pairwise | 11.25 (11.79) | 11.3 (14.2) | 0 of 9 | 71 (90) | 21 (24) | |
| 10% | Nareva | 11.95 (12.09) | 14.3 (15.1) | 0 of 9 | 57 (68) | 66 (82) | 51 (52) |
| 30% | Pairwise | 11.51 (11.64) | 11.2 (13.5) | 0 of 9 | 69 (82) | 21 (26) | |
| 30% | Nareva | 11.92 (12.10) | 14.0 (15.9) | 0 of 9 | 60 (71) | 57 (67) | 49 (52) |

CPU is the total for three rounds, and much of it is JIT compilation. These runs predate the tuning of the regional JVM.
At every dropout rate, a site uploads 2.508 bytes a value with pairwise masking and
2.512 with Nareva, and downloads 0.553 and 0.557. Round 1 has a smaller model, which is all zeros.

A straggler's link accounts for about 10 s of a round. After the last upload, pairwise masking takes 0.2, 0.4 and 0.7 s, to
expand 40, 180 and 364 masks. Nareva takes 0.9 s at every rate, to forward, approve, unmask and save on a majority.
