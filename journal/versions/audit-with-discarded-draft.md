# A discarded draft made later audits report a violation

A model tester found this regression of the [audit's stored roster](k27-false-audit-violations.md). One audit was given a roster 2 that was never published. The published roster 2
renewed the national keys, and every later audit exited with 3, because it counted only the stored draft's keys.

If the signatures fail and the server has another root-signed roster of the same version, the audit now names that and exits with 1. Adopting the server's roster was rejected:
the draft may be the server's, and would then undo a revocation. The cost is no verdict until the next roster or a new state file.

`SignatureAuditTest.storedDraftGivesNoVerdictOnAnotherRosterOfItsVersion` shows it.

**Renewals.** The reader now adopts the server's roster if each national key is the stored one or its renewal, and those keys signed the record. A renewal names the certificate that it replaces,
so such a key is newer than the stored roster's, which cannot have revoked it. The reverse change is still refused. This has no cost. `SignatureAuditTest.publishedRosterReplacesAStoredDraft` shows both directions.

**Replacements and revocations.** A new machine's key named no predecessor, so it could have been a revoked one. `roster sign` now lists a national replica's former keys, as it did a site's, and the reader
accepts a key whose entry lists the stored one. They verify nothing. That costs 34 bytes for each change of a national key. `SignatureAuditTest.publishedRosterWithANewMachineReplacesAStoredDraft` shows both directions.

**No verdict remains right** if the stored roster itself changed a national key that the server's lacks: a server that presents a draft to undo a revocation sends the same bytes.
A replacement that 0.4.0 or earlier signed names no predecessor either.

**The Python reader** kept a stored draft, as a model tester saw in its code. After one read from a replica that had the draft, it refused every version until the next roster.
It now applies the same rule through the former keys, and replaces the roster only if no other reader has changed it meanwhile. It reads no certificates, so it does not follow a renewal that 0.4.0 or earlier signed.
`test_published_roster_replaces_a_stored_draft` shows both directions, and `test_keeps_a_roster_that_another_of_its_version_does_not_continue` the other refusals.
