# Review of modulus switching, the training copy and replaced tests

A model that wrote none of this code reviewed it, by reading and with a Python transcription of the switching arithmetic. It ran no federation.
It found no product fault, two weakened tests and one missing hypothesis in a lemma. Those three are fixed.

## Modulus switching

| Claim | Result of rederiving it |
| --- | --- |
| Privacy | Unchanged. A code is a public function of a masked residue, which Theorem 1's adversary already sees. |
| Rounding error | Enumerated for every residue of the 15 moduli under 300,000, at every width (248 pairs). The mean is exactly 0, and `m` and `V` match the formulas. |
| Sub-Gaussian bound | Holds at a spec's width. It fails for 12 of the 248 pairs, all with `m = 1` and `V < 1/3`, which no spec selects. Lemma 5's proof used that, but its statement omitted it. |
| 32-bit rescaling | Exact for those pairs, and on 52,000 residues each of 581 pairs up to 2^31. Switching a lifted code returns it, and the invalid code lifts to `q`. |
| Overflow | `2 exp(-72 / 1.022^2)` is 2^-98.45 for a coordinate, against 2^-102 without switching. |
| Norm bound | The code has Theorem 3's bound, with the last site's `m sqrt(D)`. The constants 0.422, 1.444, 0.061 and 2^-69 follow. |
| Fingerprint | Still under 2^-62, because lifting is injective and precedes the fingerprint. |
| Failure count | Still 1e-4 for a budget. Ville's inequality needs a sub-Gaussian error whose variance proxy is the variance in the likelihood ratio, and both are `n (t^2 + V)`. |
| Format 1 | Full width and `m = V = 0`, so its deviation and norm bound keep their bits. A format-1 spec with `upload_bits` is refused. |

## Training copy

The encoder uses only correctly rounded IEEE 754 operations and its own Huffman coder, whose ties are ordered, so neither the CPU nor zlib affects
its output. That was read, not run on two machines. Its inputs are a version's weights, optimizer state and record schema, so it is post-processing.
The decoder bounds its allocations and its inflated output by the caller's dimension. It passes non-finite values, which the site refuses before training.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `ReleaseTimingTest.neverTrainsForTooLittleNoiseOrAnOldMechanism` | Weaker, fixed. It cleared `upload_bits` in the low-`sigma` case too, so that spec was invalid whatever its `sigma`. |
| `HandoverPolicyTest` | Weaker, fixed. It had lost the assertion that a handover is not reversed, and the case of blocked children while upstream is down. |
| `HandoverTest` | Same assertions and timeouts. Round 2 now also blocks forwarding. The previous fault, with forwarding intact, is tested for 3 of 10 sites, but no longer for all sites. |
| `NationalRestoreTest.restoredRegionsDoNotCompleteARecovery` | Stricter: it requires status 503 where the old test accepted a stale chain. |
| `DerivedVersionsTest` | As strict: the same forgery and refusal, and a new test of the honest leader. |
| `TrainerFailuresTest` | One limit rose from 70 to 73 rounds. The delay is proportional to the variance, which rose by at most 4.4%. It is a cost of switching. |
| `CalibrationTest` | The norm ratio rose from 0.0528 to 0.061, as rederived above. |
| `PartialPartitionTest`, `leader-failover.json` | As strict: larger dimensions compensate for the smaller payloads, with the same assertions. |
| `TrainingCopyTest` | Stricter: fixed hashes, and corruption anywhere in both formats. |
| Workloads without `site_timeout_s` | Their expectations are unchanged, but they now use the derived timeouts instead of 5 s. Earlier measurements are not directly comparable. |
