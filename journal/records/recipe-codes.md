# The recipes took what they did not understand for "no"

**Found by** model testers, on the public MIMIC-IV demo in OMOP, SMART's sample bulk exports and small files of their own. Each run exited with 0.

| It showed as | Cause | Fix |
| --- | --- | --- |
| 51 of MIMIC's 270 admissions, and 4% readmissions for 19% | Every unlisted visit concept was "no stay", and every unlisted discharge an ordinary one. | `CodeTable`: a code is standard, declared or refused. The same for sex, status and priority, and for a discharge in an extension or in text. |
| Labels of 0 from half of the Encounter files; a second OMOP file ignored | Only the patients of visits were checked. | References to visits, diagnoses and persons must resolve. Error files, manifests, client logs and sibling files are read. |
| An encounter that was entered in error still counted; `log.ndjson` and deletions were refused | Every line was a current resource. | `ResourceVersions` |
| A ward's or an organ donor's visit hid a death | Only the last visit's discharge was read. | Any visit states a death, also an emergency one. A part takes its parent's days. |
| 15 of 15 death dates invalid, and a file without deaths | One limit, whose total mixed persons and inpatients | Limits among the inpatients and among the deceased |
| `1/20/24` as a death without a date; 2099-12-31 absorbed later stays; days shifted by UTC | Text shorter than a date was "partial", and any date was real. | A year or a month is a range of days. Placeholders are unknown or invalid. UTC times in a date column need `--time-zone`. |
| `SR (Sinus Rhythm)` read as two codes | The recipe had its own list of separators. | `CodeLists` uses the import's. |

Tests: `DeriveExportsTest`, `StayLabelsTest`, `PostgresImportTest`.

## Decisions

- **Refuse a code, or read the concept hierarchy?** Exports seldom include `concept_ancestor`, and it does not suffice: MIMIC files admissions of 7.7 nights on average under the emergency room, and in one published tree, nursing and rehabilitation facilities descend from the inpatient visit.
- **When does a standard code contradict its data?** Refusing at one emergency visit of 2 nights would refuse every Synthea sample (1 of 56, 2 of 22, 6 of 251). MIMIC has 116 of 119. The limit is half, or over 5 and a tenth. Below it, such visits are counted in the output.
- **An absent visit refuses, instead of skipping its patient.** A lost file also holds visits to which nothing refers, so the other patients' labels are unsafe too. Eunomia's GiBleed, 99% of whose diagnoses name an absent visit, needs `--allow-absent-references`.
- **Versions take a second pass,** only if a resource repeats. Tagging every fact with its resource would cost every export, and stale codes would still be counted.
- **`prior_emergencies` still counts days.** One emergency is often two rows, such as 9203 and 262. It now omits the visit that lasted until the admission.

## Checks

| Export | Result |
| --- | --- |
| MIMIC-IV demo, dates moved back 200 years | Refused, naming 8870, 581385 and 8883. Once they are declared: 270 admissions, 247 stays, and 50 readmissions; 47 with `--elective 2000001804`; 46 (19%) with 2000001808 too. |
| Synthea27Nj as CSV and Parquet; SMART's 10 and 100 patients | Derived as published, with no declared code. The last gives 27 readmissions in 174 stays. |

The concept ids come from public ETL code, a published visit tree and MIMIC's source values, and a few from the model's memory; the full vocabulary was not available. An id that is missing is refused, not misread. No real hospital's FHIR export has been tried.

## Cost

A generated export of 50,000 patients, 300,000 visits and 1.5 million codes gives the same file as with 0.5.0. Two alternating runs each, on 8 cores of a loaded machine:

| | 0.5.0 | Now |
| --- | --- | --- |
| OMOP from CSV | 11.2 s, 10.2 s | 12.0 s, 12.0 s |
| FHIR | 15.2 s, 15.5 s | 20.2 s, 21.4 s |

FHIR was 60% slower while the resources' names were indexed; sorting their hashes, with SQLite's sorter threads, left 35%. The row that each resource adds, to find its versions, remains. Inserting on a second thread was not tried.
