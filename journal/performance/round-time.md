# The time of a round at full size

## Problem

At `baseline`, `tenth.json` took 24 to 27 s a round on a loaded machine. A straggler moved 16 MB down and 10.5 MB up at 10 Mbit/s, so the download was the
largest part of the round.

## The model download

| Option | Bytes down | Verdict |
| --- | --- | --- |
| Dense F32, as at `baseline` | 16 MB | |
| Dense 16-bit | 8 MB | On paper. Misses the aim of 16 MB in all. |
| Sparse F32, lossless | 5.6 MB | On paper. Misses it too. |
| Sparse BF16 | 3.1 MB | Built. |

Soft-thresholding already leaves two thirds of the weights at zero. Its own gain: 4.02 to 0.76 bytes a value in rounds after the first, or 10 s for a straggler.
One demo run ended at an AUC of 0.707, against 0.710 to 0.714 in three runs of `baseline`, which suggested a cost. That was only fresh noise.
`experiments/run org.nareva.experiments.download.TrainingCopyCost 10 5` trains 48 sites in memory for 10 rounds, with the same records and noise from both downloads.
Over five seeds the final AUC changed by -0.000005 to +0.000004.

## Runs of `main.json`

One run each, five rounds, without added delay unless stated.

| Commit | Regional hosts | Rounds, s | Regional peak, MiB | What changed |
| --- | --- | --- | --- | --- |
| `960235a` | 9 of 8 cores | 37 to 57 | 876 | First run at full size |
| `b8197fa` | 72 of 4 cores | 22.8 to 28.5 | 836 | More machines; faster arithmetic and shares as seeds |
| `50b0b09` | the same | 18.8 to 26.4 | 713 | The regional JVM's options |
| `fe67daa` | the same | 18.6 to 23.6 | 592 | Upload window of 768 KiB |
| `2c56599`, three runs | the same, with delay | 23.2 to 32.1 | 559 to 613 | |
| `5ae9386`, two runs | 45 of 4 cores | 23.5 to 40.0 | 465, 535 | Upload window of 512 KiB |

A wrong guess: that disks would bound the first run. They took about 3 GB/s; the machines' tunnel took 330 MB/s, and nine hosts had to receive 48 GB.

Another: that replicating 36 summaries to five national replicas would dominate `publish_s`. Without delay the summaries were accepted 0.5 to 1.7 s after the last seal,
because regions seal at different times. So keeping only the total on a majority was not built. With 20 ms of delay that step takes 2 to 4 s, which matches one
flow-control window for each round trip.

In one 6.3 s failover the logs showed a new leader only after 6.3 s and its next acceptances 9 s later, and that follower's host received 70 MB/s on one connection.
A silent `mid_upload` dropout added up to 6 s after the last receipt in some rounds, and regions opened a round 0.3 to 0.6 s after the national tier.

## From the last seal to the saved version

The kernel had no netem, so `bench` got `national_rtt_ms`. Two workloads have five national replicas at 20 ms:

- **Vectors:** `workloads/national-delay.json`, cut to 3 rounds.
- **Headers:** 9 regions of 140 sites at 16,384 values, 2 rounds, where 5% of the sites train for 8 s.

Seconds on an idle 32-core AMD EPYC virtual machine with disks, as the range of three alternating runs. Each row of the second table switches off one change
in `7f76c22`, through a temporary switch.

| Vectors at `7eecca9`, before any change | Seal to summary | Manifest | Approvals | Unmask and save | `publish_s` |
| --- | --- | --- | --- | --- | --- |
| Round 1 | 1.24-1.35 | 0.04-0.06 | 0.19-0.23 | 1.58-1.72 | 3.06-3.30 |
| Rounds 2 and 3 | 0.90-1.00 | 0.05-0.06 | 0.06-0.08 | 1.13-1.40 | 2.15-2.52 |

| Change | Workload and step | Without | With |
| --- | --- | --- | --- |
| Shares forwarded before the seal | Headers, `publish_s` of round 1 | 3.58-3.85 | 2.02-2.15 |
| | The same, round 2 | 2.00-2.40 | 1.57-1.71 |
| A flow-control window of 4 MiB, not 1, and a majority lag of 8 MiB, not 0.5 | Vectors, seal to summary, rounds 2 and 3 | 1.83-1.99 | 1.42-1.48 |
| `WarmUp` | Vectors, unmask and save, round 1 | 0.92-1.08 | 0.50-0.52 |
| A version's files written concurrently | Vectors, unmask and save, rounds 2 and 3 | 0.50-0.53 | 0.43-0.45 |

The rest of the last step's gain, about 0.7 s, belongs to the changes in payload replication, which had sent one 508 KiB chunk in each round trip, and to encoding the training
copy from its array. Those were not measured apart, nor was the rise to 32 concurrent summary verifications.

**A regression is in these figures.** At `7f76c22` every upload's first write waited 1 s for a peer's status, so seal to summary was slower than before. `b18a16f` removed that wait.

**All together,** `6b03cc1` against `7eecca9` in three more alternating runs of Vectors: `publish_s` fell from 3.30-3.50 to 1.42-1.43 in round 1, and from 2.28-2.38 to 1.01-1.12 later.
That includes the smaller payloads. Unmask and save took 0.56 to 0.62 s, which is 0.15 s more than at `7f76c22`; the cause was not found.

One run of `tenth.json` at `6b03cc1` had rounds of 10.1 to 11.4 s, against about 8.1 s for a straggler's transfer, and `publish_s` of 0.42 to 0.74 s. In its two worst rounds the last seal came 1.0 and 2.1 s after
the last receipt, probably while a region waited out a dropout's `site_timeout`. One run of `region.json` had a national peak of 492 MiB.

**Shares.** The design relays shares with each summary, which assumed that regions seal at different times. With 5% stragglers most regions have one, so they seal together.
A key holder then needs 0.7 to 0.9 s of CPU for 1,260 shares, and 1.4 to 1.6 s in its first round (one process, on a loaded machine). C1 alone, C1 without profiles, C2 for the
curve arithmetic only, and one thread all left the first round above 1 s, so the holders' options are unchanged. Forwarding costs a second copy of each share on the network and a
second check of each signature at the national leader. It adds no state: the summary remains the only thing that is accepted or refused.

**The first round.** In a new JVM, packing, adding, the fingerprint, unmasking, the server step and the training copy took 1.3 s of CPU, and 0.09 s the second time. Blocking compilation of
`masking` reduced that to 0.95 s. So a leader now runs them once on random values after its first spec. That is inside the round, and counts in its CPU time.

## National memory

It was no leak. Over 900 rounds of 8 sites at 16,384 values, the leader's live heap after a full collection went from 28 MB (round 103) to 35 MB, and its direct buffers stayed at 28 to 29 MB.
What grows is the index of saved versions: one record and seven store entries each, under 10 KB. The rest of the growth in RSS was compiled code (27 to 45 MB) and the heap's size.
The serial collector lets the old generation reach the heap limit, which was 756 MiB at 4M values, before it collects it.

One run each of 12 rounds with 8 sites at 4M values, at the same time on a loaded machine. The last two also leave RPC and Raft code to C1, and trim the native heap.

| National JVM | Peak RSS, MiB | CPU of three replicas, s |
| --- | --- | --- |
| Serial, limit of 756 MiB | 974 | 58.0 |
| Serial, limit of 256 MiB | 486 | 52.5 |
| G1 with a young generation of 32 MiB, limit of 756 MiB (kept) | 479 | 54.7 |

G1 keeps the headroom that 6,000 sites' shares or an operator's model need. In one run each of the small workload, the largest replica's RSS went from 304 MiB (round 396) to 354 (round 1,414)
with the serial collector. With G1 it varied between 276 and 316 MiB from round 428 on, and was 298 at round 1,500. That run's national CPU was 790 s against 495, at a later commit and under another load, while the other roles' rose by 4 to 16%.
So G1 or the C1 list may cost CPU in a long run of small rounds; this was not isolated.

## At full size with 7 MB payloads

The first run on 97 machines after quantization, the relay and the faster failover was worse than any with 12.6 MB payloads. Rounds in seconds, with delay:

| Change | Rounds |
| --- | --- |
| None (`0c1f360`) | 25.2, 34.8, 25.3, 19.2, 43.4 |
| The link proxy's outer socket keeps the kernel's buffer autotuning | 17.8, 20.1, 19.9, 14.3, 17.1. Three hosts still ran other work at first. |
| The same, `main-national-failover.json` | 22.4, 27.2, 28.8 |
| A region's sites are spread over all site hosts | 17.8, 18.1, 18.9, 14.2, 13.3; 16.0, 16.2, 18.7, 15.0, 13.2; 20.0, 15.2, 19.3, 14.8, 13.6 |
| The same, `main-national-failover.json` | 17.1, 18.1, 17.7 |

**Both changes are in the benchmark, not in the product.** So the fall from 32.1 to 20.0 s is not the product's gain alone: the older code was not run again with them.

The median region had finished at 9 s. The tail was single sites that drew their release after 6.6, 13 or 26 s, the sums of TCP's doubling timeouts. The proxy had fixed its socket
buffers at 128 KiB, a few segments at an MTU of 60,000, and one leader retransmitted about 4% of its packets. The losses fit the placement: consecutive sites shared a host, so a
region's traffic crossed one pair of machines. With the sites spread, no release in rounds 2 to 5 of the first run was drawn later than 4.1 s. `many-sites` and `main-readmission` ran before that second change.

The first guess was a regression in the client's download retries. The stalls did show two properties of the product, which remain:

- A site does not replace a stalled connection until it times out, after 20 to 30 s. A second connection would end that sooner, but adds handshakes when a leader is merely overloaded.
- The adaptive site timeout kept every stalled site in its round. It also waits longer for one that stalls and then drops out: 14 s in the 43.4 s round.

## Not done

- Keeping only the total and the shares on a majority. When 36 regions seal together, the national leader receives 250 MB and sends twice that, which takes 1.5 s at 330 MB/s: the roofline of
  `publish_s` on such a network. Sending nothing would make an acceptance revocable after a failover, which changes the state machine and the meaning of a summary's receipt.
- Opening a regional round before its model has arrived. The whole step takes 0.13 to 0.20 s at 20 ms.
- A site waits for the spec only if it has downloaded and trained within 0.4 to 1.4 s of the opening, which no straggler does with a 3 MB model. A download already resumes at its offset after a failover.
- A silent `mid_upload` dropout holds its region for `site_timeout` after its last byte. If it is a straggler, that can end after the other stragglers' uploads.
- The first approvals take 0.1 to 0.3 s longer than later ones, probably because that code is not yet compiled at the key holders.

## In format 2

Rounds of `main.json` in seconds, on 97 machines with delay. The last two rows ran alternately on one set of machines, and the first on another.

| Code | Timeouts | Rounds |
| --- | --- | --- |
| `7e325ec`: the training duration, signatures, witnesses and national headers | 5 s | 18.7, 19.6, 15.1, 14.7, 15.0 |
| `5d5af29` | 5 s | 17.2, 16.9, 15.3, 14.5, 16.4; 17.3, 20.9, 20.8, 15.6, 14.3; 15.3, 14.7, 14.4, 14.5, 13.6 |
| `b9aedc0`: also derived versions, forwarding, 11-bit uploads, the quantized copy and the warm-up | Derived | 14.4, 14.3, 14.2, 12.4, 12.6; 13.8, 19.8, 27.3, 24.6, 28.7; 12.4, 14.4, 13.9, 12.1, 12.0 |

The changes were not run apart at this size, but the timelines separate three. The last download fell from about 3.7 s to 1.2, unmasking to saved from 1.3 s to 0.7, and the first
round's median release from 4.1 s to 1.9. Saved to read rose from about 0.1 s to 0.5, for signatures and witnesses.

**A wrong guess:** that 3 s less on a straggler's link would take 3 s off the round. The median fell by 1.1 s. The last release still leaves at 3.1 to 4.0 s after the
first round, because 70 sites share 8 cores. The median receipt did not move, and the 133-site region still seals last or second to last.

**The worst round got worse.** In the second run, region 6 sealed 4, 14, 12 and 17 s after every other region, with no fault in it. Its logs were not kept. It fits one slow leader
that stayed leader, as region 5 had earlier, but a fault in the new stall detection is not excluded.

Next, in order:

1. Reproduce that region's delay, and keep its logs.
2. A data path that avoids the leader. None of the candidates has been built.
3. Draw the noise and the mask before the spec, so that sites that share cores do not queue.
4. Summaries that are not replicated one by one: last seal to last summary is 0.5 to 1.2 s.

## The main job on one machine, against 0.4.3

`9fdd8c85` and `50c8c4a3` ran the first 2 rounds of `main.json` alternately on an idle 32-core machine. [performance.md](earlier-figures.md#on-one-machine) has the totals, whose ranges overlap.

| Over 6 rounds | 0.4.3 | `9fdd8c85` |
| --- | --- | --- |
| The median release | 7.6 to 17.2 s | 10.8 to 24.0 s |
| The last receipt | 42.1 to 66.7 s | 48.6 to 60.2 s |
| From then to the last seal | 6.3 to 26.9 s | 3.3 to 8.7 s |
| National and key holders' CPU for a run | 165 to 196 s | 263 to 275 s |

The national close shortened the tail, and the rest became no faster. A contribution still costs about 1 s of CPU, several times its cost in one warm region. An earlier profile of this workload had its largest items in the event loops and in compilation,
beside the parity that has since been fixed. These runs have no profile, and the disk's share is unknown.

All three new runs failed the checker with `ungranted_release` in round 1, with grants that were 2.1 to 7.5 s old in the evidence that was read. The site checked its grant before it handed the payment to its ledger,
so a stall in between was not noticed. `c397c8a2` has since added a check directly before the commit. This workload has not been run with it.
