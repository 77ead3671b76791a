"""Each bin of a query, and each subgroup of an evaluation, must have the rows that its label describes.

--case list: a column of code lists, in which a row can match two values.
--case limit: numbers such as <0.01 and >60, beside an edge or a bound at that limit.
--case subgroup: `evaluate --by` on a column of code lists.
"""

import json

from task_federation import TaskFederation

from harness.scenario import log_message, run_scenario

TABLES = """[model]
dimension = 32768
[privacy]
unit = "patient"
epsilon = 100
share = 0.1
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
numeric = ["troponin", "egfr"]
code_lists = ["diagnoses"]
code_systems = { diagnoses = "icd10" }"""
QUERY = """statistics = [
  { type = "histogram", column = "diagnoses", values = ["E11*", "I50*"] },
  { type = "histogram", column = "troponin", edges = [0.01] },
  { type = "proportion", column = "egfr", max = 60 },
]
"""
EXPECTED_VALUES = {
    "list": {"count with diagnoses = E11*": 4000, "count with diagnoses = I50*": 3200},
    "limit": {
        "count with troponin < 0.01": 5600,
        "count with troponin >= 0.01": 2400,
        "proportion with egfr <= 60": 0.3,
    },
    "subgroup": {"records of diagnoses = E11.9": 4000, "observed_rate of diagnoses = E11.9": 0.4},
}


def create_rows(is_control):
    """In the control, no row has both codes, and no number has a comparator."""
    if is_control:
        diagnoses = ["E11.9"] * 500 + ["I50.1"] * 400 + ["J44.1"] * 100
    else:
        diagnoses = ["E11.9 I50.1"] * 300 + ["E11.9"] * 200 + ["I50.1"] * 100 + ["J44.1"] * 400
    numbers = [("0.005", "75") if is_control else ("<0.01", ">60")] * 700 + [("0.25", "42")] * 300
    return [["mrn", "diagnoses", "troponin", "egfr", "readmitted"]] + [
        [1 + row, diagnoses[row], *numbers[row], int(row < 200 or row >= 900)] for row in range(1000)
    ]


def check_bins(arguments, work_directory):
    federation = TaskFederation(arguments.product, work_directory)
    federation.create_from_exports([create_rows(arguments.control)] * 8, TABLES)
    federation.join_task("query-*", 0.2)
    federation.join_task("evaluation-*", 0.4)
    federation.start_and_wait()
    rows_by_name = {row["statistic"]: row for row in federation.run_query(QUERY, "--share", 0.2)["rows"]}
    options = ["--all-records", "--record-limit", 2, "--by", "diagnoses=E11.9", "--share", 0.4, "--yes", "--json"]
    for row in json.loads(federation.run_checked("evaluate", federation.directory, 0, *options))["rows"]:
        rows_by_name[f"{row['statistic']} of {row['group']}"] = row
    errors = []
    for case, expected_values in EXPECTED_VALUES.items():
        for name, expected in expected_values.items():
            row = rows_by_name[name]
            text = f"{name}: {row['estimate']} ({row['lower']} to {row['upper']}), expected {expected}"
            log_message(text)
            if case == arguments.case and abs(row["estimate"] - expected) > 0.03 * expected:
                errors.append(text)
    return not errors, "; ".join(errors) or "all estimates are within 3% of the expected values"


run_scenario(check_bins, 600, lambda parser: parser.add_argument("--case", choices=EXPECTED_VALUES, required=True))
