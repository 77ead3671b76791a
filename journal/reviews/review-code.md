# Code review

## First pass

A model that wrote none of the code read `aggregator`, `audit`, `cli`, `client`, `keyholder`, `protocol`, `site` and most
of `bench`. It did not read `replication`, `transport`, `masking`, `privacy`, `model`, `experiments`, the history checker or
the tests. No behaviour was meant to change, and no test expectation did.

| Finding | Now |
| --- | --- |
| The read API and its client each had an artifact enum | `protocol.Artifact` |
| The version writer and the auditor each had the format version and a writer interface | `Versions`, `ModelWriter` |
| `BlobRef` conversion in four modules; a trust store built in two | `client.Blobs`, `client.ReaderTls` |
| Repeated guards: sealed round, version 0 saved, download offset | One method each |
| Four hand-written minima and maxima of durations | Guava's `Comparators` |
| `GroupTransitions` also held operators' requests | `OperatorTransitions` |
| Verb-only names in the aggregator (`seal`, `lead`, `succeed`), and `solvent` | A verb and a noun; `payableSiteCount` |

## Second pass

Another such model read `model`, `storage`, `cli`, `protocol.config`, the dashboard's Java classes, `experiments` (not `twobyte`), the
Python package, `deploy` and the examples, but few of their tests.

| Bug | Fix |
| --- | --- |
| Recovering a site and its region together as documented made every later audit fail. | `ledger --adopt`, below |
| `privacy report` printed the spend of another site's ledger, which `ledger` refused. | Both use `LedgerSnapshot`. |
| `ledger` gave its row count as the release count: 5 after a restore, for 6 releases. | "at least 5" |
| `roster sign` replaced an `initial.safetensors` beside its output. The docs give the user's original that name, and the copy has no integer tensors. | It keeps an equal model and refuses another. |
| `init` fsynced no key, and `roster keygen` not the root key's directory entry. | `DurableFiles.syncCreated` |
| `skip-rounds` did not refresh its roster, so it could miss a region added later. | Every operator command refreshes it. |
| `init` accepted a `trial_timeout` of 12 days and wrote a value that no site could parse. `roster sign` accepted a blank name. | Both are refused. |
| The Python reader did not compare a version with its successor's `previous_hash` if it had read the successor first. | It stores that hash too. |
| A Python token with a final newline failed with an error that quoted it. | It is stripped and validated. |

The first three were seen on a running federation, and the others found by reading.

| Finding | Now |
| --- | --- |
| `status` and the dashboard each queried every node | `client.NodeProber`, `NodeStatuses` |
| `doctor` and `ledger` each compared the policy with the roster | `SitePolicy.findConflict` |
| `ModelCommand` held three commands; `FederationReader` also read settings; `Provisioner` also rendered `node.toml` | A file for each command; `FederationTerms`; `NodeToml` |
| A second `Settings` constructor dropped `initialModelSha256` | Removed |
| Copies of the help option, root key parsing and generation, control requests, and a test certificate builder | One of each |

### Restoring a ledger by hand

On one machine with 9 sites, a site adopted the right total from its region after an old backup, and after an empty directory. It refused another
site's ledger. Three statements in `docs/reference/recovery.md` were wrong:

- `tar -C DATA ledger.db*` fails, because the shell expands the pattern outside `DATA`.
- While training is paused, no site checks in, so `ledger` showed epsilon 0.676 for a true 1.6.
- For a site lost with its region, the page said to lower the policy's `epsilon` "by the releases that the ledger lacks". That takes two conversions,
  and the site's signed total then restarts from 0: the audit failed at the next version with `SPEND`, and can never pass it.

The site's signed header is in each published manifest, so `ledger --adopt` takes it from there, and the policy stays as it is. With that step,
the same run counted all 6 releases and passed the audit. Automatic adoption
from the national tier would need no manual step, but that tier would have to keep and serve each site's highest header. That was not built.

### Files as users save them

A CSV file was rewritten in 72 ways (separators, encodings, number notations, title rows), the three kinds of TOML file in 79, a workload in 24
and a signing request in 11. None was misread and none crashed the reader. A workload's syntax errors gave a byte offset, and now give the line.

## Third pass

A third such model read the main sources of `masking`, `privacy`, `transport` and `replication`, and the recent changes to the other
modules except `audit` and `experiments`. It read almost no tests. It found no bug that affects a promise.

| Finding | Now |
| --- | --- |
| The change of a site's heap from 12 to 13 vectors had also changed a key holder's from 512 to 513 MiB | 512 MiB |
| `JvmCommand` also chose the classes for C2, and repeated options for each role | `CompilerOptions`. The options of every role were compared before and after; only that heap limit differs. |
| Renaming a class could remove it from C2 without an error | `CompilerPatternsTest`. Every pattern matched. |
| The client, the aggregator and the server's message limit each had the upload chunk size | `ServerLimits.MAX_UPLOAD_CHUNK_SIZE` |
| No call used the bulk branch of `PeerClient.startCall`; only tests used `Vectors.subtract` | Removed |
| Two more hand-written minima and maxima of durations | `Comparators` |
| A comment said that an append waits for a payload fetch | Corrected |
| `docs/reference/deployment.md` had key holders dial the national replicas, which refuse that role | Key holders dial nothing. |
| `docs/privacy-officer.md` gave a site's peak memory as 225 MB, and its download as 16 MB | Measured again on 8 cores over 5 rounds: 338 to 347 MB at 8 sites, and 2.6 MB a round |

## Left

- `bench` hashes and parses documents with its own code, so that the checker shares no bug with the system.
- `Hashes` and `BlobId` each create a SHA-256 digest: neither `protocol` nor `storage` depends on the other.
- `bench`'s `Attendance` and `Participation` have the same one-line `canDeliver`.
- The dashboard limits a status reply to 1 MiB, to bound a national replica's heap. A region with hundreds of refused sites in each of 32 rounds
  could exceed that, and would show as unreachable.
- `PayloadService` holds both ends of the payload calls, so that their encoding is in one file.
- Verb-only names remain elsewhere, and a few public methods serve only tests (`FederationFile.createLocal`,
  `NodePlan.withEndpoints`, `SyntheticRecords.getHeldOut`, `Modulus.center`, `Calibration.getHonestCount`).
