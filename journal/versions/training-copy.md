# A quantized training copy

**Problem.** A straggler needed 2.5 s for the 3.1 MB copy, a bitmap and BF16 values. Almost all of its nonzero weights are thresholded privacy noise,
whose deviation the optimizer state records. The limits were 0.85 MB and 0.0005 of AUC.

## The step

`SimulationMain --copy-step S` against `--copy-step 0`, with the same seeds and so the same noise. Each cell is the mean change in AUC and its standard error,
in units of 0.00001. The runs hash into 65,536 weights, with the noise of the full dimension. Synthetic sites have 10,000 records. The 1,400-site runs use
`--dropouts 0.1 --sample 12`. Sizes are from `TrainingCopyCost 5 0.25 0.5 1 2`, at 4 million weights; versions 1 to 5 differ by under 0.2%.

| Step in deviations | Runs | 0.5 | 1 | 2 |
| --- | --- | --- | --- | --- |
| Size, MB | | 0.80 | 0.57 | 0.37 |
| Diabetes, 36 sites, calibrated | 40 | +21 ± 24 | +2 ± 9 | +32 ± 19 |
| Diabetes, 36 sites, averaging | 40 | -17 ± 13 | -38 ± 30 | -178 ± 83 |
| 48 sites, epsilon 8, 10 rounds, calibrated | 10 | +4 ± 6 | -41 ± 11 | -71 ± 19 |
| The same, averaging | 10 | 0 ± 6 | -9 ± 14 | -29 ± 35 |
| 1,400 sites, calibrated, version 5 | 6 | -6 ± 12 | -2 ± 22 | -101 ± 42 |
| The same, version 40 | 6 | +4 ± 3 | -8 ± 6 | -78 ± 23 |
| 1,400 sites, averaging, version 40 | 6 | +1 ± 0 | +2 ± 2 | +2 ± 3 |

A rounding error in a frequent feature shifts the mean prediction that sites report, and so the next intercept. The root mean square of
log(predicted / observed) under the calibrated optimizer:

| Step in deviations | 0 | 0.5 | 1 | 2 |
| --- | --- | --- | --- | --- |
| Diabetes | 0.091 | 0.092 | 0.098 | 0.108 |
| 48 sites | 0.073 | 0.076 | 0.072 | 0.094 |
| 1,400 sites, version 40 | 0.012 | 0.013 | 0.013 | 0.055 |

**Choice: 0.5.** A step of 1 would save a straggler another 0.18 s, but two of its rows are within one standard error of the limit. A step of 2 exceeds it, so
0.25 MB is out of reach this way. A step of 0.25 takes 1.31 MB, because more weights leave the 4-bit range and are stored exactly. Version 0 takes 0.25 MB.
A model of up to 524,288 weights fits the same size without loss, so it is not rounded.

## The coder

Every national replica computes the copy, and their records must be identical. An audit repeats that years later.

| Option | Result |
| --- | --- |
| zlib or zstd on both sides | Not built. Their formats fix what a stream decodes to, not what an encoder emits. |
| The same, comparing decoded values | Not built. The leader would have to replicate its bytes before others could sign, which adds a serial transfer to each publication. |
| An own DEFLATE encoder of literals only, and the JDK's zlib as the decoder | Kept. The bytes depend on no library, a test pins their hash, and the untrusted stream is parsed by zlib. |
| A difference from the site's last copy | Not built. A site that missed a round would need a second file. |

Two 4-bit codes share one Huffman symbol, because a code for each weight could not go below 1 bit. Warm thread CPU time on a loaded machine: 26 to 41 ms to
encode, without the check for sparsity, and 14 to 18 ms to read.

On 24 sites with 10 Mbit/s stragglers, the last download of rounds 2 and 3 ended at 3.5 and 3.3 s before, and at 1.1 and 1.1 s after.

**Long runs.** Late in a run a weight changes by less than a step in a round, so its rounding error persists. In two runs of 1,400 sites, the AUC of version 700 changed by
+0.00003 and -0.00002.

**Limit.** The national tier cannot see which trainer a site uses. An own trainer in a federation that starts from the built-in model, with more than 524,288 weights, gets the rounded weights too.
