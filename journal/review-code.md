# Code review

A model that wrote none of the code read `aggregator`, `audit`, `cli`, `client`, `keyholder`, `protocol`, `site` and most
of `bench`. It did not read `replication`, `transport`, `masking`, `privacy`, `model`, `experiments`, the history checker or
the tests. No behaviour was meant to change, and no test expectation did.

## Changed

| Finding | Now |
| --- | --- |
| The read API and its client each had an artifact enum | `protocol.Artifact` |
| The version writer and the auditor each had the format version and a writer interface | `Versions`, `ModelWriter` |
| `BlobRef` conversion in four modules; a trust store built in two | `client.Blobs`, `client.ReaderTls` |
| Repeated guards: sealed round, version 0 saved, download offset | One method each |
| Four hand-written minima and maxima of durations | Guava's `Comparators` |
| `GroupTransitions` also held operators' requests | `OperatorTransitions` |
| Verb-only names in the aggregator (`seal`, `lead`, `succeed`), and `solvent` | A verb and a noun; `payableSiteCount` |

## Left

- `bench` hashes and parses documents with its own code, so that the checker shares no bug with the system.
- `Hashes` and `BlobId` each create a SHA-256 digest: neither `protocol` nor `storage` depends on the other.
- `ModelCommand` holds three commands.
- `status` and the dashboard each query every node, with different limits on a reply.
- `bench`'s `Attendance` and `Participation` have the same one-line `canDeliver`.
- Verb-only names remain elsewhere, and a few public methods serve only tests (`FederationFile.createLocal`,
  `NodePlan.withEndpoints`, `SyntheticRecords.getHeldOut`, `Modulus.center`).
- From reading only: `TrainerSandbox` refuses a read path that holds the node's first keys, but not one that names a
  renewal's `keys-N` directory itself.
