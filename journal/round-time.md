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
Its cost in AUC was not isolated. One demo run ended at 0.707, against 0.710 to 0.714 in three runs of `baseline`, with fresh noise in each.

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
flow-control window for each round trip; a larger window for summaries is the next thing to try.

## Not done

- Chain replication would halve a regional leader's egress, which is what bounds these clusters. It exists only on paper (`regional-cost.md`).
- Bounding the slower follower's backlog should bring recovery under 5 s on a saturated network, at the price of letting a slow follower pace uploads. In one 6.3 s
  failover the logs showed a new leader only after 6.3 s and its next acceptances 9 s later, and that follower's host received 70 MB/s on one connection.
- A silent `mid_upload` dropout holds its region for `site_timeout` after its last byte, which added up to 6 s after the last receipt in some rounds.
- A region downloads the whole model before it opens the round: 0.3 to 0.6 s.
