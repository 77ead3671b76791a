# Review of records, timing and certificates

A model that wrote none of the code repeated the reported faults with the real commands on loopback, tried variants, and read the change.

## What held

| Run | Result |
| --- | --- |
| 9 CSV sites, 4,000,000 weights, files changed while running | A renamed label and 3,250,000 codes kept the last valid records, and `doctor` failed the latter. 990,000 codes and a cell `<1` loaded. A deleted file declined at no cost. 400,000 and 3,000 records both got 1 s. |
| Model files | `predict` and `evaluate` refused another label. `publish` refused a fine-tuned file, also after Python had dropped its metadata. `declare` did not relabel it. |
| 12 sandboxed trainers that round weights near 1,000 to BF16 | After 2 rounds no weight had moved by over 0.02, the size of the noise. A broken file and a new layout cost nothing in 5 rounds. When all crashed, training paused after one round (epsilon 300). `ledger` named all three. |
| PyTorch with a tied embedding, a shared module and an LSTM | Each tied tensor was stored once. |
| 3 key holders, a site, a replica and the operator expire together | `status` warned before, then said `expired` or `unknown`, and called nothing safe to restart. |
| 6 malformed host names | `enrol request` refused each. |

## Faults, each with a test that failed before its fix

| Fault | Fix |
| --- | --- |
| `predict` scored totals rows as R, SQL, pandas and spreadsheets write them: `Total,NA,NA,812`, `NULL,NULL,812`, `120,Total,,812`, `Total,All,812`, `Subtotal,A,812`, `1.2E+07`. Only empty cells had been tested. | Missing values and row numbers do not count as values, and a caption in place of the identifier suffices. |
| An export whose labels had all become 0 replaced good records, and `doctor` said `OK`. | A reload rejects it if the previous file had 20 of each outcome, and `doctor` warns. Rejecting it always would exclude a small hospital with a rare outcome. |
| An own trainer's site stopped declining when its trial ended. Declined rounds are free, so a region could time that trial exactly at each export. | The declines last for the training duration, or 4^k times it. |
| The gap of a restart included the time to read the records, even with a fixed `training_duration`. | A start-up takes 8 s, or the duration if longer, or 4^k times that. With steps from 1 s, 20,000 and 400,000 records would still differ. |
| A file that changed during an own trainer's start-up trial was accepted without a trial. | Its stamp is read before the trial. |
| With 3 key holders expired, their renewal waited for a round that could not get its keys: over 4 minutes, with a deadline of 15. The existing test paused first. | An installed roster does not wait for such a round, and a published one refuses it after the check-in window. |
| Once every node key of an `init` federation was renewed, `doctor` no longer showed that `init` had made the root key. | `root.key` states its origin, and rosters carry it. A roster field alone would have missed a new federation that reuses the file. |

## Derivations

**Failure count.** A failure sends `G` in one coordinate and zeros elsewhere; a success sends 0 there and a norm of at most `B > G`. So the sensitivity is
unchanged. With deviation `s`, `n` sites and `d = (f - 0.1) n / s`, the ratio is `exp(d z - d^2 / 2)`, where `z` is sub-Gaussian with a mean of at most 0 while at most a
tenth fail. Its mean is at most 1. `R` saved rounds have a prior weight of `(1 + R / planned_rounds) / 2`, so Ville's inequality bounds a false pause by
1e-4 times that. `R` can exceed `planned_rounds` after dropouts or enrolments.

**The channel that accepts any server certificate.** It permits only `GetRoster`. A reply must have the pinned root's signature, the same name and a higher
version. An impostor learns the client's certificate and roster version, and cannot reuse its TLS 1.3 signature. It can deliver a roster that the
root signed and nobody published, which previously took a replica's key. So a discarded roster must be deleted, not passed around.

**Changed tests.** Each changed expectation follows a changed requirement or a removed mechanism. None was loosened to hide a failure.

## Left

- A federation of about 8 sites cannot detect that all its trainers fail; each site's own alert must.
- A fine-tuned model that a program has reshaped and stripped of its metadata looks like any own model, and only `--new-layout` guards it.
- Without a code system, the categories `38.0` and `38` are equal.
- An own trainer's records in a directory get no trial when they change.
- A renewal waits for the round's deadline if expired regions keep that round below its floor.
