# Consumers read one cell in different ways

Model testers compared each consumer with `predict` or with the true counts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| ONNX gave 0.163 for 0.052 | No input could express `<0.01` | A required input `NAME_comparator`. An optional one would have left the wrong score as the default. |
| `model export` ignored `--declaration` | Each command opened the file itself | `ScoringCommand` opens it. The graph lists the raw spellings, and maps declared numbers to NaN. |
| An own trainer read `4.9 H` as missing | `records.numeric` did not type its snapshot | It does. |
| `encode_csv` scored a declared 999 | It read the raw export | `records normalize` runs the import, and Python refuses any other spelling. A second parser in Python was rejected. |
| `doctor` approved a flipped label | It read `records.csv`, not the snapshot | It reads the snapshot. |
| `38.9*` selected hearing loss | A prefix was not padded like its codes | `CodeSystem.normalizePrefix` pads the complete segments. |
| A histogram counted 800 of 3,200, and a subgroup 1,600 of 4,000 | A list counted for its first value, or as one text | `CategoryMatcher` gives every match, to queries and subgroups. |
| `<0.01` was at least 0.01 | The inequality was dropped | A cell is an interval. It is missing for a bin or a range that may not contain it. |
| `values = ["?"]` matched nothing | A missing cell matched no pattern | It matches in a condition, and a histogram refuses it. |

A row in `k` bins has the norm `sqrt(k)`, so such a statistic is scaled down, and its intervals are `sqrt(k)` times wider. The audit derives a stored result again, so the scaling applies only with the new parameters `overlapping_bins` and `overlap_count`. A request has them only if it can overlap, so that every other request keeps its id and its stored result.

Reading `>60` as just above 60 was rejected: it would put an eGFR of 95 in the bin from 60 to 90. The cost is that `90+` fails a range with `max = 120`.

Tests: `CellConsistencyTest` spells generated values in random ways and compares all consumers; `CohortQueryTest`, `HeldOutTableTest`, `ExportCommandTest` and `PatientUnitTest`.
