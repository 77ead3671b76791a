# `audit` reported a violation of an honest history

**Found by** model testers. It exited with 3 while a published renewal waited for its round, and after a restore that had lost a republished version.

**Cause.** It counted only the keys of the newest roster that it knew, although the server still signed under the previous one. And it took a version for lost only if a model file was missing,
but a republished version shares those with an earlier one, so only its roster was gone.

**Fix.** Failing signatures under an older roster give no verdict. A dishonest server gains nothing from that, since it could as well not answer. The audit also fetches each distinct roster once,
and accepts a missing one if a signed record lists the version as lost.

**Tests.** `SignatureAuditTest.pendingRevocationGivesNoVerdict` and `acceptsAMissingRosterOnlyIfARestoreListsItsVersion`.
