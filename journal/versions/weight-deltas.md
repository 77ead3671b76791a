# Deltas, and a server step on files

**Problem.** A dense model cost each site 4 bytes a value in every round. The step held the state, the weights and the aggregate on the heap. Above 67,000,000 values every version was a checkpoint,
which a region copied before the version was served: 593 MB at 110,000,000 values, and 27 s at a round trip of 20 ms. The limits were 0.6 bytes a value, 1 GiB of heap, 250 MB and 0.001 of AUC.

## The code

The rounded change *is* the step, so a site's result is the published file, and the signed hash of the weights verifies both the delta and the site's previous copy.

| Option | Bytes a value | Result |
| --- | --- | --- |
| BF16 weights, or a rounded copy as for the sparse model | 2, or no bound | On paper. A dense weight is much larger than its change, so the change must be coded. |
| 3 or 4 fixed bits, clamped | 0.38, 0.5 | On paper. An outlier's remainder is unbounded, so the state needs floats, and a large change takes many rounds. |
| One step for the model, from the noise deviation | No bound | On paper. The size would depend on the signal. |
| A step for each block, its mean magnitude, and the existing Rice code (kept) | 0.326 | No value is clamped, and the size is bounded for any distribution: `DeltaOptimizerTest` has six. |

`experiments/weight_deltas.py` trains a network with 64 hidden units on each patient's first record of Diabetes 130, for 40 rounds. It repeats the quantizer in NumPy. Each cell is the mean change in AUC against
the exact step over 6 seeds, and the worst.

| Variant | Clipped gradients at epsilon 3 (AUC 0.603) | Local epochs at 36 sites, no noise (AUC 0.627) | Bytes a value |
| --- | --- | --- | --- |
| The product's | -0.00003, -0.00013 | +0.00001, -0.00001 | 0.33, 0.34 |
| Without feedback | +0.00009, -0.00024 | 0.00000, -0.00002 | 0.33, 0.34 |
| A step 4 times as large | -0.00019, -0.00074 | -0.00001, -0.00006 | 0.14, 0.15 |

Feedback gained nothing measurable here, against the guess. It stays, because it bounds the error of a long run, and of a small steady change beside large ones, which would otherwise always round to zero.
The larger step uses three quarters of the allowed loss in its worst seed, on one small model, so it was not taken. No transformer was trained.

## The state

Full-precision sums beside the weights would double every write, hash and checkpoint. The error is within half a step, so 8 bits hold it: a checkpoint has 5 bytes a value. A run starts with an empty state,
where formats 1 to 4 stored the weights twice. The step therefore reads the previous weights too.

The built-in sparse models keep their training copies. At 0.2 bytes a value or less they are smaller than a delta, and need no previous version.

## Time

SHA-256 runs at 1.2 GB/s here and is serial, and readers check the weights with it. That is the floor: 0.37 s at 110,000,000 values. Workers write their segments by position, and one thread for each file hashes its complete prefix.

`LargeStepTest`'s `main` with `-Xmx128m -XX:ActiveProcessorCount=8`, on a shared 32-core Xeon virtual machine at a load of about 42, with files in the page cache:

| Values | Step | A site applies the delta | Peak resident memory |
| --- | --- | --- | --- |
| 4,000,000 | 0.28 s, then 0.03 to 0.06 | 0.16 s, then 0.03 to 0.06 | 137 MB |
| 110,000,000 | 1.1 s, then 0.55 to 0.76 | 0.71 s, then 0.53 to 0.57 | 183 MB |
| 1,000,000,000 | 4.9 and 5.3 s | 6.0 and 4.8 s | 183 MB |

`bench` with 8 sites, 110,000,000 dense values, one regional replica, `national_rtt_ms` 20 and `period_s` 30, at a load of 45 to 55. One run each, rounds 2 and 3:

| State | Last download ends | From saved to read |
| --- | --- | --- |
| Deltas, and checkpoints after serving | 5.7 and 4.0 s | 12.7 and 6.8 s |
| The region stores the delta between rounds and no longer copies each version's weights; its window is 8 MiB. These were not measured apart. | 1.9 and 1.7 s | 1.1 and 0.9 s |
| Sites fetch the delta between rounds | 0.5 and 0.03 s | 1.0 and 0.7 s |

In round 1 the last download ended at 5.1 s, and at 0.9 s once sites started from their own `initial.safetensors`.

Commands at 110,000,000 values, on loopback at a load of about 95, with `-Xmx128m`:

| Command | Time | Peak resident memory |
| --- | --- | --- |
| `model get` | 6.1 to 7.2 s, with the JVM's start. A profile shows 0.5 s of hashing; the rest of its 12 s of CPU time was not attributed. | 229 MB |
| `model publish` | 10.7 s | 203 MB |
| Python's `save_weights` | 1.5 s at the national tier, and 2.4 s as a region's first reader | 52 MB |
| Python's `load_weights` | 1.4 and 2.0 s | 908 MB: the arrays, and the mapped file |

A run of 0.4.3 from a supplied model continued with deltas after the upgrade and the deletion of its caches. Its old versions replayed with the same bytes, and `audit` verified the whole history. That was by hand; no test has such a fixture.

## What failed

- Sites first fetched the delta as readers, through the region's cache. The region then downloaded it again for the round. Now it stores the file first, and announces the version afterwards.
- The prefetch passed its test and did nothing under `bench`, whose dropout filter discarded every message of round 0.
- The first seed was a plain copy under the roster's hash. A model of the built-in layout gets a description, so that file was never version 0.

## Left

With `period` 0 the delta moves within the round. A region's reader waits until the region has all of the weights, unless the region has the previous version's and applies the delta.
Applying a delta in place would save a site the new file's pages, about a third of its CPU time by the kernel's share, but a crash would then cost it a whole download.
