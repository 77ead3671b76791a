# Clipping patients in batches

**Problem.** [A fork for each patient](patient-isolation.md) took 42 ms on a network of 4M weights, or over 3 hours for 400,000 records. The package also scaled down a sum of over 400,000 clip norms, because the site read it as floats.

## The sum's precision

The site now stores an own trainer's sum as doubles, so the projection is deleted, and the clip fraction rises from 0.93 to 0.99. The site's scratch file doubles. Storing two floats for each value would have
needed no new types, but every reader would have had to add them. `test_sum_of_500000_patients_is_not_projected` failed before, and now also requires 2^-30 for each patient.

## Options

| Option | Why, or why not |
| --- | --- |
| Hooks on modules, with rows as the batch axis | Not built. Nothing stops `x - x.mean(0)` in a forward pass or a loss, and only a probe could find it. A weight that is used outside of its module is missed. |
| `vmap(grad(...))` | Not built. It materializes 4M values for each patient. |
| **`vmap` over patients, and a `TorchFunctionMode` that intercepts each use of a parameter** | The loss cannot name the batch axis. `linear` and `embedding` are recorded as outer products, and any other use gets a view for each patient, so an unknown layer is slow but right. |

`vmap` needs equal shapes, so a batch has patients of one row count. It does not stop a layer from keeping a batched tensor until the next batch, so the mode tags each tensor with its batch.
TorchScript bypasses the mode; a gradient that reaches a real parameter reveals that. `TransformerEncoder` with a padding mask was refused until its fast path was switched off. `LSTM` and `GRU` have no batching rule, so the fork stays for them.

## Rounding

One more patient moves the others within their batches. If that changed each gradient by 10^-7, 400,000 equal patients would add 0.04 clip norms, and a crafted model could amplify it. So a batch's size depends only on the row count,
is a multiple of 32, and runs on one thread. The property test finds the others' sum unchanged to 10^-11 of a clip norm. With batches of any size, that test fails. This is an observation of PyTorch 2.13 with MKL on one AVX-512 machine, not a proof.

A norm from inner products can be far too small when a patient's rows cancel. It therefore counts as at least 2^-7 of the sum of its terms' norms, and all of this arithmetic is in float64.

## Time

400,000 rows of 282,080 patients, from Diabetes 130 repeated, in a snapshot of 51 columns. CPU seconds of `examples/pytorch/train_patients.py` for a training round, on one thread of a shared AMD EPYC machine under load.

Three runs at `caf92a57` took **13.8, 19.3 and 13.8 s**, at a load average of over 200. The transformer took 82 s in one run.

| Part, in single runs before `BinaryOutput` | Seconds |
| --- | --- |
| Importing PyTorch | 1.3 |
| Reading and encoding, in chunks of 2,048, 512 and 256 rows; `csv.reader` alone takes 1.0 | 3.8, **2.8**, 2.9 |
| The sum, with 2^19, 2^20, 2^21 and 2^22 values in a batch | 11.3, 8.7, **7.8**, 7.5 |
| For comparison, a plain forward and backward pass without the embedding's gradient | 1.5 |

The aim of 10 s is missed. About half of the sum's kernel time is the embedding's: a general recorder cannot know that a sum over 16 codes gives all of them one gradient. Larger batches waste more padding at a small site.
