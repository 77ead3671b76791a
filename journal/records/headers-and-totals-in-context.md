# Headers and totals that have the form of a record

**Found by** model testers. The rows below `patient,diagnosis,gender` are read by the first header `id,sex,dx`, and the totals `,2,,` as patient 2. Both are open.

**A failed attempt** compared each row with the records above it, outside the patient unit. It passed both tests, but a second model tester found real records with the same form:

- The unidentified patient `Unknown,Other,Pending` passed as a header, and invalidated the 280 rows below it.
- `1,70,,` below one record with a larger id passed as totals.

One patient's row could thus also stop a site. The change was undone.

**Tests.** `rejectsSecondHeaderWithOnlyOtherNames` and `skipsTotalsWithACountInTheIdColumnAndNoCaption` in `CsvTableLayoutTest` are expected to fail.
