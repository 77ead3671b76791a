# Readers called a served version missing

**Found by** a model tester. A reader that had seen version 8 asked a server with a shorter, forked history for version 4, and got `VersionNotFoundError`. The Java reader gave `NOT_FOUND`.

**Cause.** To link version 4, the reader requested the chain below the lowest version that it had stored. That request's 404 passed as the answer for version 4.

**Fix.** In both readers, a 404 for a chain is a failure of that endpoint, which names the version that it lacks. It is no `ForkError`: the server has none of the stored versions,
so an outdated copy of the right history gives the same answers.

**Tests.** `test_an_unlinked_version_is_not_reported_as_missing` and `ModelReaderTest.unlinkedVersionIsNotReportedAsMissing`.
