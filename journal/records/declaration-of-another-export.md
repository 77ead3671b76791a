# A rule's export could not get its declaration

**Found by** a model tester. The command asked for `columns.lactate.missing` for a rule's `csv`, and then rejected `main`'s export, which lacks that column.

**Cause.** One declaration applies to all exports of a site, and each header had to have every declared column.

**Fix.** An import omits a declared column that its export lacks and another export has. A name that none has is still a typo. A column with `values` may record consent, so every export needs it. A renamed export can lack only what its predecessor lacked.

**Test.** `UnattendedImportTest.declaredColumnMayBelongToAnotherExportOfTheSite`.
