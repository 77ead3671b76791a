# The recipes' new checks guessed too

**Found by** a model tester, who read the [change that added declarations](recipe-codes.md) and ran small exports of its own.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A stay discharged home was omitted as a transfer; a refusal quoted a discharge note | Any extension with "discharge" in its URL was the disposition, and any text was a code. | A local extension is declared by its URL, or by URL and value. A refusal for a text names the encounter. |
| A fatal stay got a row | An extension without a code hid `dischargeDisposition.text`. | The text counts unless the concept's own extension has a code. |
| `62=transfer` and `EL=other` had no effect | Declared codes were not normalized, and standard ones were looked up first. | Declared codes are normalized and come first. Contradictory declarations are refused, and unmatched ones listed. |
| Labels of 0 from a missing file | Only a manifest's optional counts and a log's errors were read, and copies counted. | `ExportInventory` also counts files, each copy once. A requested download must complete. |
| "Correct the lines" with no line | The checks in SQL had constant messages. | They name the patient, the deceased first. |
| Wards of an open stay became readmissions | No visit without an end contained another. | One that is stated to go on does. |
| Wards of a void encounter became readmissions; a death on 9999-12-31 gave a label of 0 | Neither was checked. | Both are invalid values. |
| Deleting a merged duplicate lost its readmission | The deletion also removed its `replaced-by` link. | The link of a deleted patient applies. |
| `other-hcf` with NUBC 03 was a transfer | The general code outranked the specific one. | It yields within one concept. |

Tests: `DeriveExportsTest`, `StayLabelsTest`.

## Decisions

- **Does a bare `62` match `nubc|62`?** No: a local `20=other` would then hide NUBC's 20, a death. A bare declaration that matches only codes with a system is refused, with the right spelling.
- **Ignore local discharge extensions, as 0.5.0 did?** Some hold the only statement of a death. One option for each URL costs less than a wrong label.
- **How long is a stay open?** Source systems leave encounters in progress for years. So one ends at a visit that states a discharge from the hospital, or after 365 days. Absorbed visits get no row.

## Cost

More exports need a declaration. With a manifest, every resource is hashed. Files that were joined after the download no longer match a manifest without counts.

A profile of FHIR showed the inserts into the temporary database as the largest part, so one statement now inserts 256 rows. For 150,000 stays and 750,000 codes, on 8 cores of a loaded machine, 0.5.0 took 7.9 to 9.3 s (5 runs), the previous code 12.1 and 12.2 s, and this one 8.7 to 10.5 s (4 runs). Each new build's first run took 35 s, and is not counted.
