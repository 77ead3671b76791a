# `doctor` printed OK for records that it called unusable

**Found by** a model tester, under the patient unit, with the codes `250` and `250.0` in one column, and with many rows of totals.

**Cause.** The level depended only on the count of invalid rows. Under the hospital unit such a file is rejected earlier, which hid the mistake.

**Fix.** A problem of the whole file is `FAIL` under both units. A doubtful cell or a truncated patient is `WARN`. The site's own behaviour is unchanged, since it must not depend on rows.

**Test.** `DoctorRecordsTest.levelUnderThePatientUnitFollowsTheFindings`.
