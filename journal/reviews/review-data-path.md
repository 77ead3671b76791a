# Review of the data path

A model tester that wrote none of it ran the real programs at 9fdd8c85, on loopback, on a shared machine. Each scenario ran once. It found no loss and no wrong answer.

The supplied model had 2,501,410 values in 5 tensors. One was a scalar, and one was frozen and held -0.0, subnormal numbers and 3e38. A sandboxed Python trainer added a known update, and logged the SHA-256 of `NAREVA_MODEL`.
There were 2 regions of 8 sites with one replica each, and 3 national replicas. Epsilon was 100,000, so that the update was measurable.

| Scenario | Result |
| --- | --- |
| Sites restart, and miss 4 versions | Every listed site trained on the published bytes. |
| A stopped site's cached model has a flipped bit, a damaged header, zeros, too few or too many bytes, or a damaged record; the file or its directory is deleted | The same |
| A running site's cached model is overwritten, also with its modification time restored, or deleted | The same |
| `model publish`, `model republish`, a standby, a republication there, and the region's return | The same |
| Frozen tensor | The same bits after every round that was checked: 43 |
| Each change against the trainers' updates | A regression slope of 0.95 to 1.07 in every 500,000 values |
| The weights against the exact sum of the aggregates, over up to 10 rounds | Within 0.54 of the mean step. A block's own step varies around that mean. |
| `model get`, and Python's `save_weights` and `load_weights` at both tiers | The same bytes |
| All national disks are emptied at version 29; at version 32 again, with `restore` of a backup from version 19 | Every version's files kept their hashes, training continued, and `audit` passed. |
| An upgrade from 0.4.3 after 6 rounds and a `model publish`; then a republication of an old version, and the loss of all national disks | The same |
| An upgrade of 0.4.3's `examples/federation.toml` after 2 of its 5 rounds | The same. The loss of the national disks followed the last round. The upgrade alone also passed at 7aba203d. |

The Python package's README showed `root_public_key` as positional, but it is keyword-only. That is corrected.

When all of one region's sites were killed after their check-in, the other 8 waited for a grant, and the round was refused after 36 s with `BELOW_FLOOR`.

Not run: weights above 64 MiB, which regions copy only at checkpoints; replicated regions; a kill timed within a transfer or a step; full disks; BF16 trainers; `--new-layout`; an own trainer under the patient unit.
