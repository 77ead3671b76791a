# Testing tasks, networks and recipes

A model tester followed the three pages as a consortium's ML lead, at `a82b7787`. Each run was made once.

## Defects, each fixed with a test that failed before

| Trigger | Effect | Fix |
| --- | --- | --- |
| A task with `patient_id = "encounter_id"` | All 16 sites released a sum that bounds one encounter, and counted it under the patient unit. A rule's `columns` did not cover the id. The operator's online key sufficed. | The id must be the roster's, which the root signs. A pin in each policy would have needed a new key at every site. |
| `nareva.neural` with an embedding table that is computed, as by a parametrization | PyTorch's batching rule concatenates the patients' tables. An index outside the table changed a neighbor's term, and the sum by 2 clip norms. `padding_idx` applied only to a batch's first patient, so valid input changed another term too. | `index_select` replaces it. `torch.embedding` and `index_fill`, which also offset indices, are refused. Eight other indexing operations stayed within the norm; the remaining batching rules were not reviewed. |
| `records derive` with a condition that names another patient's visit | The code entered that patient's row. | Codes join by patient and visit. |

## Tasks

`nareva up` with Diabetes 130 at 16 sites in 2 regions, one replica in each group, a dimension of 131,072 and epsilon 3 under the patient unit.

| Step | Result |
| --- | --- |
| `main` at 40%, mortality at 25%, and a further column `--from main` at 10% under a rule of 5% | The last stopped at its rule. `plan`'s figure for 70%, `status`, the ledger and the audit all gave epsilon 2.467. Held-out AUCs were 0.672, 0.801 and 0.670. |
| `get`, `report`, `evaluate`, `predict`, `approve`, HTTP and the Python reader, by task | Each gave its own task's version, approval and evaluation. Another task's model file or state file was refused. |
| Restarts; a restore of the national replica and of one site; another site without its ledger | Tasks, approvals and totals survived. After a higher rule and `resume`, the task finished in the other region. The audit passed. |
| A share that is not free, `epsilon` in a task, a used id, an unknown task, a missing column, `resume` after `close` | Refused, or declined at no cost. |

The held-out hash takes no task, so equal fractions hold out the same patients. The dashboard was checked only by reading its code, and the Java reader only by `TasksTest`.

Not changed: a task's dimension defaults to 4,000,000 even where `task add` must refuse that, and `task plan` accepts such a file. Version 0 of a task with `--from` is described as `public`, though it derives from noised releases.

## Recipes

Ten invented patients covered days 30 and 31, transfers, a nested visit, an elective stay, dated and undated deaths, the 365-day limit and the export's last 30 days. OMOP and FHIR gave identical files, with the page's labels.

## The page's network

It ran unchanged at 8 sites of 4,000 generated patients, whose risk depends on `ward`, `age` and `ph`. Both audits passed, but the held-out AUC was 0.47 after 6 rounds and 0.48 after 20, from 0.24 with the random initial weights.
In the 6 rounds, the two numeric weights moved by 0.025 in the right direction, and needed about 0.8. So Adam's default rate seems too low for a single linear layer. A simulation confirmed that, and [the default changed](../trainers/neural-defaults.md#shallow-networks).
