# Storing only a version's inputs

## Problem

A national replica grew by 49 MiB for each version, and 7 MB more since replicas derive versions. Eight files were written and fsynced, and one was pushed to the followers, between the seal and a reader.

## Options for the disk

At 4,000,000 values and 1,400 sites. The sizes are calculated from those of the files, without version 0 and the cache.

| Option | MiB a version | Result |
| --- | --- | --- |
| Keep the weights, and derive only the rest | 22 | Over the limit of 10. |
| Inputs, with the aggregate at 14 bits, and a checkpoint every 32 | 7.7 | Built first. With 8 sites it measured 8.2 over 80 versions, version 0 and the cache included. |
| The same with a Rice code | 6.1 | Chosen. The aggregate's deviation is 312, an entropy of 10.3 bits; the code takes 10.5. The same 8-site run measured 6.9 to 7.3. |
| A checkpoint every 64 | 0.24 less | Doubles the worst replay. |

Format 1 has no packed aggregate, so its files stay. Format 2's derived files are deleted after the upgrade. `StoredFormatsTest` deletes them from a federation of 0.2.0, and requires the same bytes at every URL.

[docs/reference/storage.md](../../docs/reference/storage.md#cost) has the measured times. Before a replay read two versions ahead, the longest took 4.6 and 5.5 s, but on 3 overloaded cores, so the gain of reading ahead is unknown.

## Options for the derivation

| Option | Result |
| --- | --- |
| The leader replicates the aggregate, and followers check it with secret fingerprints of the summaries | Release 0.2.0. A write, an fsync and a push precede the followers' work, which then masks the aggregate again. |
| One entry with the record and the key sum | Followers would start only after the leader has finished. |
| The key sum in an entry of its own; each replica unmasks its own sum | Chosen. Adding a summary costs one pass, as fingerprinting it did, and the secret fingerprint is gone. |

[derived-versions.md](derived-versions.md) rejected "followers add up their copies" because the leader supplies them. That stopped being true in the same change, once regions signed their summaries.

The input files are still fsynced before a replica signs, in parallel with the step and the commit. Signing earlier would need a further state that keeps the summaries, and was not built.

CPU milliseconds of each stage, warm, in one thread on a shared AMD EPYC. The three hashes run in parallel with the training copy.

| Values | Step | Training copy | One hash |
| --- | --- | --- | --- |
| 4,000,000 | 16 to 33 | 36 to 62 | 15 to 19 |
| 40,000,000 | 44 to 119 | 203 to 295 | 125 to 162 |

## The regions' copies

Copying only the inputs would make one unreachable pair of regions lose every version up to the next checkpoint, the newest included. So a region still copies the model files, but only between rounds.
During rounds it copies the inputs at a limited rate. In one run on 97 machines, that took 0.3 CPU seconds on the 6 replicas that were profiled, of 245.

## Wrong guesses

- **The cache may be large, since it is no storage.** One pass over the history left 1.1 GiB in it, 14 MiB for each of 80 versions. It now keeps 3 files that nobody is reading.
- **A pending version's inputs need not be served.** A region that asked for them got `NOT_FOUND`, took the version for lost, and never copied it.
- **A region spends its time between the save and the read on verifying the roster.** That is memoized. The profile showed the first use of Jackson's mapper, about 170 ms, in the reader's request.
- **The benchmark's readers measure the servers.** In their first run on 97 machines, `latest` took 0.9 to 2.8 s at the 99th percentile. They ran in the sites' processes, whose compiler limits keep AES-GCM from its
  intrinsics: 340 ms for 16 MB instead of 6. The sites' CPU time rose from 1,315 to 4,889 s.

## Work and the history's length

`LongHistoryTest` counts the bytes that all nodes of a small federation allocate, since a count does not depend on the machine's load.

| Versions | Idle, kB a second: before, after | A round, MB: before, after |
| --- | --- | --- |
| 100 | 124, 93 | 51, 57 |
| 2,000 | 473, 91 | 45, 46 |

"Before" already had the incremental payload archive. Its growth came from the signature collector, which visited every record each second.

Three things still grow. A snapshot holds every record, 450 to 600 bytes each, and is written once in 2,048 entries. Appending a record copies the list of references. An operator's publication and a read of `approved` scan the records.
