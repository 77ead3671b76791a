# Readers kept a draft that listed a revoked national key

**Found by** a model tester, as a lead. 0.4.2 has it.

**Symptom.** An auditor had stored a draft of roster 2. The published roster 2 revoked one of three national keys. Later audits kept the draft, and so would have counted that key. The Python reader did the same.

**Cause.** A reader [replaced a draft](../versions/audit-with-discarded-draft.md) only after a record's signatures had failed. The other two keys are a majority of both rosters.

**Fix.** Each record names the file of its roster. If the latest one names another file than the stored one, the reader fetches the server's roster. It adopts that if it is the named file, has the same version, and
continues the stored national keys. Without the first condition, a server with a draft could displace the published roster.

**Cost.** One more request for each read of the latest version, from a roster's activation until the first version under it.

**Limit.** A reader that requests only numbered or approved versions keeps the draft until the next roster. Old records name old rosters, so checking those would fetch the roster for each.

**Tests.** `ModelReaderTest.minorityRevocationReplacesADraftOnlyIfTheLatestRecordNamesIt` and `test_minority_revocation_replaces_a_draft_only_if_the_latest_record_names_it`.

`ModelReaderTest.minorityRevocationReplacesADraftIfANumberedRecordNamesIt` is the expected failure for the limit.
