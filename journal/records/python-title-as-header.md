# `read_patients` took a title for the header

**Found by** a model tester, as a lead. On 0.4.2, `Sorted by,MRN` above `mrn,age` grouped the rows by age, so one patient became two. Above a wider header, it returned no patient.

**Cause.** Java's header is the first row that names all columns. Python knew only the id's.

**Fix.** The keyword `columns` gives it Java's rule, and the example and the guide pass it. Without it, a row with `Sorted by`, `Grouped by` or `Filtered by` before the id raises `ValueError`.
`Ordered by` is a real column of clinical exports.

**What remains.** Without `columns`, any other title with a cell that names the id, such as `Key,MRN`, is still the header. These attempts fail, since each lets one patient's row change how the others are read:

| Attempt | Counterexample |
| --- | --- |
| Take the last or the widest row that names the id, or reject a file with two | One patient has the cell `MRN`. |
| Reject a file without a valid row | One patient has the only valid row. |

**Tests.** `test_rejects_an_ambiguous_header` and `test_finds_declared_columns_as_the_built_in_trainer_does`. `test_unknown_title_that_names_the_id_is_no_header` is expected to fail.
