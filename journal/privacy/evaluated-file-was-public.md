# Readers could download a file that was sent only for evaluation

An evaluation carries its models to the sites as its task's version 0, and the read API served every version's files. A model tester listed this from the project's records.

The API now answers 403 for the weights and the optimizer state of that version, and of a restored copy. The audit needed them twice. It now compares the record's hash with the one in the operator's signed definition, and a result's step reads no earlier state. A scope for each task was rejected as a new feature, and so was another channel than a version, which would need its own replication. Sites still get the file, and an audit of an earlier release stops at such a version.

Test: `EvaluatedFileTest.readersCannotDownloadTheModelsButCanAuditTheResult`.
