# A restored group stalled after a renewal of its keys

**Found by** a model tester, who restored a national backup from the middle of a round.

**Symptom.** The regions refused the group's old certificates, and `latest` answered 503 for the 160 s of the observation.

**Cause.** During a paid round, a replica takes no roster from a region. That also applied to the backup's round, which had ended long ago, until its deadline and `grace` had passed again.

**Fix.** A leader that recovers with a restored or emptied disk defers no roster. An ordinary restart still protects its paid round.

**Test.** `NationalRenewalTest.openRoundOfABackupDoesNotDeferTheRegionsRoster`.
