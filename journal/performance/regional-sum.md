# A region's sum for models of any size

## Problem

The leader held its sum as one `int[]`: 440 MB at 110 million values, and 4 GB at a billion. One thread verified each payload after its last byte, and added it.
After the seal, one thread computed the fingerprint, packed the sum, and hashed the summary twice.

## Options

| Option | Cost | Outcome |
| --- | --- | --- |
| No running sum: add all payloads after the seal | 2.5 ms for each payload of 4M values on the critical path, or 0.3 core-seconds for 133 sites | Used for the last 9 payloads at most |
| A mapped file of 32-bit values | A page fault on a hung disk blocks a safepoint, and with it the whole JVM | Rejected on paper |
| A file of 32-bit values, rewritten for each payload | An estimated 7 ms more for each contribution | Rejected on paper |
| **A file packed as the summary, rewritten for every 10 payloads (`SumFile`)** | One unpacking and packing of the sum, 3 ms, for each pass | Chosen. The last pass leaves the summary's vector in place. |
| A Merkle tree instead of SHA-256 | Another id for every file of the store | Not built. One core hashes behind the workers, which bounds the last pass at about 0.2 s for 110M values. |
| Verifying a chunk on the thread that receives it | Saves a read, but halves the rate of one stream | Rejected on paper. `UploadFingerprint` gives each stored segment to the pool. |

The running sum and the summary have different file names, and only a sealed round renames one to the other. So no late upload of an earlier round can read a partial sum.
A fingerprint that is computed in flight can only accept. After any mismatch, the whole file is hashed and verified again before the site is blamed.

## Measurements

8 sites, 110M dense values, unlimited links, a summary of 193 MB to 3 national replicas. One 32-vCPU Xeon virtual machine with data on disk, shared with other work at load averages of 45 to 90.
Times are seconds from the start of the delivery, in rounds after the first, from temporary log lines. Each row includes those above it. The load differs between runs by more than most changes gain.

| Code | Summary written and hashed | Its last byte at the national leader | Last release to last receipt |
| --- | --- | --- | --- |
| `SumFile`, with a boxed fingerprint ([regional-cost.md](regional-cost.md)) | 0.65, 0.58 | 1.52, 1.35 | 5.6, 4.6 |
| That kernel unboxed; up to 8 event loops and carriers for a large model | 0.40, 0.40 | 1.16, 1.30 | 1.4, 1.4 |
| Two chunks queued at the sender, and three requested at the receiver | 0.45, 0.31, 0.31 | 1.83, 0.72, 0.70 | 1.5, 0.9 |
| The same, at a load of 87 | 0.37, 0.39 | 1.59, 1.23 | 2.7, 2.2 |

The first round after a start took 1.7 to 2.5 s. **"Well under 1 s" holds only for warm JVMs with free cores.** Two hashes in sequence need 0.3 s, since the offer names the hash before a byte leaves.
A prefix is written back after every 16 MiB, so its final fsync took 5 to 26 ms in most rounds, and up to 1.9 s while other processes saturated the disk.

A regional replica peaked at 310 to 350 MiB of resident memory. With the leader killed at 40% of all 8 uploads, at most 1 MiB was sent again, and the last receipt came about 2 s later.
At a billion values, only the last pass was run, alone, with a region's options and heap of 342 MiB: 8 inputs from the page cache took 2.2 to 4.1 s, and had the expected fingerprint.

## The upload window

A window of 512 KiB limits a site at a round trip of 30 ms to between 70 and 140 Mbit/s. It is now up to 896 KiB. A failover repeats the window, two chunks of 256 KiB and the followers' lag of 512 KiB, so
a larger one would break the promise of 2 MiB. A link of 1 Gbit/s at 30 ms therefore stays at about a quarter of its rate. These figures are calculated.
