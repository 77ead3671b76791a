# A rotation and size classes for the patient unit

## Problem

One value of a site's sum could hold the site's whole norm, and every site had room for 400,000 patients. With 1,400 sites and 20 rounds that needs 35 bits. The modulus has 31, so the grid was made coarser: 17 times the
needed noise, at 3.6 bytes a value. A sum above 400,000 clip norms was scaled down.

## What each part gains

For 1,400 sites, epsilon 3 and 20 rounds, from `Calibration`. The noise is relative to what the cost requires.

| Step | Bytes a value | Noise |
| --- | --- | --- |
| Before | 3.625 | 17 |
| Rotate blocks of 2^20, and clamp at 3 deviations of the fullest block | 3.125 | 1.016 |
| And declare classes with a mean of 80,000 patients | 2.75 | 1.025 |
| A mean of 5,000 | 2.25 | 1.026 |

Each halving of the classes' total saves a bit. Classes alone, without the rotation, would keep 31 bits and need no extra noise up to a mean of 23,000.

## Options

| Option | Verdict |
| --- | --- |
| Only project onto the ball, and rely on the rotation against a wrap | A wrap is a wrong total that nothing detects, so it would need 12 deviations like the noise: 2 more bits. A clamp makes it impossible for any signs. |
| Blocks of 32,768 values, the site's chunk | 2.5 more bits |
| Pad the vector to whole blocks | It changes every length in the protocol. An overlapping last block spreads the last values as widely, which matters: they are usually the output layer. |
| Signs from each round's spec | Privacy and overflow hold for any signs, and only a model that is built against them could be clamped more. Fixed signs need no seed in the step, the auditor or `simulate`. |
| A default class of 50,000, which gives 2.75 bytes without a declaration | It would scale down sums that 0.4.3 kept. The default stays at least 400,000, and takes whatever 22 bits leave. |
| Coarser modulus switching, up to 1.1 times the noise | One bit, or 4% of the bytes, for 16% more variance. Rejected. |
| The old margin of the norm check, a root mean square under `0.061 q` | 0.5 bits more at 4,000,000 values, and 1.5 at 2^20. It is kept only for shorter vectors. |

## Why no default gives 2.75 bytes for 20 rounds

With the main job's 2,160 planned rounds, the default already takes 2.75. With 20, the noise is a tenth as large, so the same sums need 3 more bits. On paper:

| Default | Why not |
| --- | --- |
| A class of 80,000, the largest that fits 22 bits | A typical sum has 0.4 of the largest norm, so hospitals above 200,000 patients would be scaled down. In the workloads' distribution, 23% of the sites are that large, and have 53% of the records. No other node can see that bias. |
| All of the allowed noise, and a clamp at 2 deviations | They save 1 and 0.6 of the 2.3 bits between the two classes. That clamp changes 4.6% of a full site's values. |
| Classes from the sites' own counts | A count is private, and only a hospital can declare a public bound. |
| No clamp, a range for the federation's real total, and a refusal by the norm check | It needs 8 deviations, not 3, so 22 bits would hold a total norm of 42,000,000 clip norms. The workloads have 178,000,000 records, or 71,000,000 at 0.4, and every refusal is a paid round. |

## Cost

A network with one hidden layer of 64 units on hashed features, 1,048,641 weights, trained on Diabetes 130 at 48 sites for 20 rounds, with each encounter clipped. Each site's class was exactly its count, which gave 17 bits a value.
A throwaway driver used the product's `Rotation` and `SumBounds`, against exact sums with exactly the needed noise, from the same normal draws.

| Seed | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| AUC, exact | 0.65991 | 0.66026 | 0.65988 | 0.66079 |
| AUC, rotated | 0.65991 | 0.66025 | 0.65987 | 0.66079 |

Rotating a segment takes 9.4 ms of thread time in scalar code, on a loaded machine. An own trainer's site does it twice, for the digest and for the payload, and each national replica once.
The Vector API could probably halve that.

## What remains

`run_patient_trainer` still projects its sum to 400,000 clip norms. It hands over float32, whose rounding error grows with the norm and counts against the sensitivity. A float64 file would lift that.
The extended proof has had no independent review.
