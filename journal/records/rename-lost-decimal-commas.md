# A renamed export lost its decimal commas

**Found by** a model tester. The command accepted an export with semicolons. When the same bytes were renamed into place, 2,312 of 3,000 numbers were missing. So were 785 of 1,000 in a task after an upgrade from 0.5.0, where `main` also kept the rows outside a declared consent.

**Cause.** The command's verdict applied only to its own copy and to `main`'s columns. A snapshot of format 5 has no verdict, and ignored the rules of columns that it lacked.

**Fix.** A renamed export inherits the accepted columns while its separator and declared notation stay. A number of nines is not inherited, since a new export may begin to use it as a code. A joined task's verdict counts for that task only. After an upgrade, undeclared semicolons need the command before any new read, and `main` is derived again if its snapshot lacks a column that excludes rows.

**Rejected.** Accepting every column with an unambiguous fraction, or sharing one task's verdict with the others: one patient's cell would then decide all other patients' values.

**Tests.** `UnattendedImportTest`.
