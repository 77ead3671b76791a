# The audit reports returned versions as lost

**Found by** a model tester, on 0.4.0.

**How it showed.** A national restore loses versions, and their files return later. A new audit verifies them, but still prints that they were lost.
A resumed audit never reads them, so it omits them from each site's versions, and can understate the site's spend.

**Cause.** `AuditState` stores the restore record's `lost_versions`, not the versions whose files were missing, and `Auditor` resumes after the stored prefix.

**Fix.** The state file has `lost_versions`: the listed versions whose files no audit has seen since. Each audit requests them. If one has returned, it verifies the history again from version 0,
since the spend check depends on the order, and merges the result into the state. For a state file of 0.4.0, every listed version is taken as lost until then.

**Rejected.** Replacing the state would forget the contributions of a version that was verified before its loss. Reporting only unverified versions would hide that one,
and the manual lets an operator delete a disk once the audit reports no loss.

**Cost.** One whole audit after each return, and about 10 requests for each lost version in every audit. The format stays 4: release 0.4.0 ignores the key.

**Tests.** `IncompleteBackupTest.auditVerifiesReturnedVersionAndNoLongerReportsIt`, `SignatureAuditTest.resumedAuditVerifiesReturnedVersionAndKeepsEarlierFindings`.
