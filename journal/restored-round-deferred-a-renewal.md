# A restored group stalled after a renewal of its keys

**Found by** a model tester, who restored a national backup from the middle of a round.

**Symptom.** The regions refused the group's old certificates, and `latest` answered 503 for the 160 s of the observation.

**Cause.** During a paid round, a replica takes no roster from a region. That also applied to the backup's round, which had ended long ago, until its deadline and `grace` had passed again.

**Fix.** A leader in a recovery defers no roster.

**Cost.** If a regional replica starts with a pending roster, and the whole national group restarts in the same round, that round can be refused.

**Test.** `NationalRenewalTest.openRoundOfABackupDoesNotDeferTheRegionsRoster`.
