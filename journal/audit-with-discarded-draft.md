# A discarded draft made later audits report a violation

A model tester found this regression of the [audit's stored roster](k27-false-audit-violations.md). One audit was given a roster 2 that was never published. The published roster 2
renewed the national keys, and every later audit exited with 3, because it counted only the stored draft's keys.

If the signatures fail and the server has another root-signed roster of the same version, the audit now names that and exits with 1. Adopting the server's roster was rejected:
the draft may be the server's, and would then undo a revocation. The cost is no verdict until the next roster or a new state file.

`SignatureAuditTest.storedDraftGivesNoVerdictOnAnotherRosterOfItsVersion` shows it.

**Renewals.** The reader now adopts the server's roster if each national key is the stored one or its renewal, and those keys signed the record. A renewal names the certificate that it replaces,
so such a key is newer than the stored roster's, which cannot have revoked it. The reverse change is still refused. So is a replaced machine: its key names no predecessor, and cannot be
distinguished from a revoked one. This has no cost. `SignatureAuditTest.publishedRosterReplacesAStoredDraft` shows both directions.

`SignatureAuditTest.publishedRosterWithANewMachineReplacesAStoredDraft` is expected to fail, and shows the replaced machine.
