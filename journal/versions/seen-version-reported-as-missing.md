# The readers called a version unsaved that they had verified

**Found by** a model tester. A Python reader that had seen version 13 asked an old copy of the federation for version 11, and for the weights of 13. Both raised `VersionNotFoundError`. Java had the same mistake.

**Cause.** Only a 404 for a chain counted as the endpoint's failure.

**Fix.** So does a 404 for the record of any number up to the highest seen. After a 404 for a file, the reader requests that version's record, since only an endpoint that has it can report a loss.

**Tests.** `ModelReaderTest.seenVersionIsNotReportedAsMissing` and `test_a_seen_version_is_not_reported_as_missing`.
