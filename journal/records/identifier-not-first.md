# Patients were skipped as totals when the first column was blank

Found by a model tester. With the header `readmitted,mrn,dx,age`, `model predict` printed 380 of 400 patients: it skipped those with no label and no code.

**Cause.** `AnnotationDetector` took the first column for the identifier, even the label.

**Fix.** A row without a caption is a total only if the `patient_id` and `--id` columns, and the first column other than the label, are also blank. Features do not count as identifiers. The decision still uses one row and the header.

**Cost and limits.** A totals row with a sum in one of those columns is read as a record.

**Test.** `CsvTableLayoutTest`: `readsPatientsWhoseIdentifierIsNotFirst`.
