# Signed versions

## Problem

Nobody signed a version. A mock replica appended a `supplied` version by operator "nobody", and the audit exited with 0. The Python reader took the
number and the weights' hash from unsigned JSON, and compared only a version's direct predecessor with its state. With two copies of one federation that
diverged at version 6, the first release's reader accepted version 7 of one and then version 9 of the other.

## Where signatures live

These options were compared on paper; only the last was built.

| Option | Problem |
| --- | --- |
| Commit each record's signatures to the log, and verify them with the roster that the record names | A second commit for each version. A reader must accept old rosters for old numbers, so revoked keys can still forge those. |
| Store only the newest record's signatures, and authenticate the rest by the hash chain | A stateless read of version `n` downloads every record above `n`. |
| Store none. A replica signs any applied record on request, with its current key. | Each replica validates and signs its whole history again after a restart, in the background. |

The last needs one rule in every verifier: a majority of the newest roster seen. It covers format-1 records, replaced machines and the renewal of every
key in one roster with no special case. Ed25519 is deterministic, so signing again gives the same bytes.

## Latency

The next round's opening does not wait for signatures: a region fetches them while it downloads the model. A reader does wait.

`nareva bench` ran 20 rounds of 8 sites and 100,000 values, with 5 national replicas, `national_rtt_ms` 20 and one regional replica, on the commit that added
signatures and on its parent, alternately. The machine was a shared 32-core AMD EPYC whose load average rose from 30 to 240. Each figure is one run's median over
rounds 4 to 20, and the readers poll every 50 ms.

| Milliseconds | Without | With |
| --- | --- | --- |
| From the commit until a reader has the version | 81, 59, 69 | 102, 100, 108 |
| From the national opening to the regional one | 76, 83, 98 | 121, 96, 123 |
| Whole round | 2,450, 2,504, 2,561 | 2,604, 2,463, 2,525 |

The guess that the download hides the signing completely was wrong for a model this small. The main job's is 40 times larger, and was not measured.

## The operator's signature

A signature over the request id alone can be replayed after a restore forgets the id. It covers the predecessor's hash instead. That hash is known only
between two rounds, so the leader returns it in the first of the two calls that a publication already made.

## The reader's trust root

Trust on first use would have kept released programs running unchanged, but the first answer comes from the party that signatures are meant to
distrust. The reader requires the key. It also reads it from the environment, so a released program needs no edit.

## Wrong turns

- The first record format had gaps in the numbers. A restore recovers every record that a reader saw, so numbers stay dense and only files can be lost.
- A `restored` record was first accepted if its files equalled its original's. A leader could then commit a forged record, which nobody signs, and
  get a copy of it signed. The original is now validated too.
- Deleting the `VersionReply` message broke incremental builds, since its generated source stays behind. It remains as a wrapper.
