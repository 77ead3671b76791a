# A declared consent rejected the export

**Found by** a model tester, once declared rules applied to columns that a task does not read. With 15% of the patients outside `consent`'s values, no import succeeded, and so no withdrawal. And `main` skipped each row with `A1 B2` in another task's code list, although both codes were declared.

**Cause.** Such rows counted toward the limit of 10% unreadable rows, and a column of unknown type was one category.

**Fix.** They count toward neither side of that ratio, and an export without any other row is still rejected. A column of unknown type also accepts a list of declared values.

**Tests.** `UnattendedImportTest.rowsWithoutConsentAreNoErrorsOfTheExport` and `unreadColumnMayListSeveralDeclaredValues`.
