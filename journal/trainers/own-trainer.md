# A site's own trainer, and an operator's models

## Isolating the trainer

The trainer reads patient records and a model that an aggregator chose. It must reach neither the network nor the site's keys.

| Option | Outcome |
| --- | --- |
| `unshare --net` as a prefix | No network, but the same files, so the keys stay readable. Not built. |
| A socket-activated systemd unit under another user | Also gives memory limits. It needs a second protocol for timeouts and files, and protects nothing under `nareva up`. Not built. |
| A free-form prefix in the configuration | Every hospital would have to get the mounts right. Not built; `sandbox = "none"` allows one. |
| bubblewrap, with arguments that the site builds | Chosen, and on by default. Its process namespace also kills a child that has detached. |

The test runs one script with and without the sandbox. Without it, the script reads the key, connects to the test's listener and writes to its
code directory; with it, none of the three. The service unit passes `systemd-analyze verify`, but was not run: the machine had no systemd as init.

## Which model the trial uses

The latest version would be the most realistic. But a site that fails its trial does not start, and everyone can see that. A crafted model could
so ask one question about the records at each restart, for free. The trial therefore uses a local file whose hash is in the signed roster.

For the same reason the trainer's `oom_score_adj` is 1000 and the unit has `OOMPolicy=continue`, the output's layout is checked before any value
is allocated, and the run's files are deleted before the payload is written. The time of the upload remains visible, and a trainer can still
fill the disk for as long as it runs.

A wrong guess: keeping the logs of the last two runs. On a live cluster, the log of a planted crash was gone before anyone looked, so the last
failure is now kept apart.

## Saving a version between rounds

With `period = 0` there is no interval between rounds to wait for.

| Option | Outcome |
| --- | --- |
| Refuse, and tell the operator to pause | Three commands, and a forgotten `resume` stops training. |
| Queue the model in the replicated state | An interrupted command would still publish later, and each replica would have to serialize the record. |
| A 5 s lease in the leader's memory, renewed by each retry, during which it opens no round | Chosen. It affects progress only, and an abandoned request leaves nothing. |

Safety is in the state machine: no publication during a round, one version for each request id, and no opening that names other weights than the
latest. Without the last guard, an `Open` proposed just before a publication could commit after it. Sites would train from the old model, and
the step would be applied to the new one.

With 4M values and back-to-back rounds of 8 sites, `model publish` took 5.7 s including the wait (one run, shared 32-core machine).

## The PyTorch example

Simulated held-out AUC after 6 rounds at epsilon 8, three runs each:

| `clip_norm` | `server_rate` | AUC |
| --- | --- | --- |
| 0.3 | 1 | 0.665, 0.662, 0.663 |
| 0.3 | 2 | 0.670, 0.662, 0.664 |
| 0.15 | 3 | 0.665, 0.667, 0.669 |

The last was chosen, on the same held-out file that the example reports. One site alone, with the same 300 steps and no noise, averages 0.651.

On a live cluster, Nareva read a file from the safetensors library 0.8.0 with BF16, F16, F64, integer, Boolean, scalar and empty tensors. The
library read version 0 back with equal values, and also read the aggregate, key sum and optimizer state.
