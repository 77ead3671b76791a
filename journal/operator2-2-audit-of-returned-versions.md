# The audit reports returned versions as lost

**Found by** a model tester, on 0.4.0. This bug is open.

**How it shows.** A national restore loses versions, and their files return later. A new audit verifies them, but still prints that they were lost.
A resumed audit never reads them, so it omits them from each site's versions, and can understate the site's spend.

**Cause.** `AuditState` stores the restore record's `lost_versions`, not the versions whose files were missing, and `Auditor` resumes after the stored prefix.

**Fix.** None was tried, for lack of time. The state file must mark each version that was verified only by its record. Once such a version's files return,
the audit must verify the history again against the stored hashes, since the spend check depends on the order. Until then, audit with a new `--state` file as well.

**Test.** `IncompleteBackupTest.auditVerifiesReturnedVersionAndNoLongerReportsIt`, expected to fail.
