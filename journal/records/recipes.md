# One label from OMOP and FHIR

**Problem.** Each hospital wrote its own export, so "readmitted" could mean something else at each: transfers, planned stays and the export's last days all move the rate.

| Option | Verdict |
| --- | --- |
| An SQL file for OMOP, and a script for FHIR | Two definitions, and one for each SQL dialect. Not built. |
| A mode of `records import` | A hospital could not inspect the rows, or add its own columns. Not built. |
| Two translators into one store of facts, and one pure function for the labels | Chosen. SQLite, which a site already has, does the join on disk. |

- The export date is an argument. The largest date in the data would let one patient change other patients' rows, which the patient unit's proof excludes.
- A stay in the last 30 days is omitted even if its readmission is known, since keeping only those would raise the rate.
- OMOP's `observation_period` is ignored. Where it ends at a patient's last event, censoring by it would keep mostly those who returned.
- OMOP has no field for a planned admission. An export without any is refused, since a silent default would give it another label than a FHIR hospital's.
- An invalid visit skips its patient, because skipping the visit alone could turn a label from 1 to 0.

**Check.** A generator knew the label of each of 456,546 stays, in 514,549 shuffled visits with 2.6 million diagnoses. Both recipes gave all of them, and identical files.
OMOP, from CSV and Parquet, took 25 s, and FHIR 34 s, in one run each on a loaded machine. [Public exports](recipe-codes.md) were tried later.

Of 59 respellings of the visit table, none was misread. Dates that are not year-first are refused.
