"""A query's prefix must select the codes that its code system equates with that prefix."""

from task_federation import TaskFederation

from harness.scenario import log_message, run_on_federation

TABLES = """[model]
dimension = 4096
[privacy]
unit = "patient"
epsilon = 100
share = 0.1
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["diagnosis", "drug"]
code_systems = { diagnosis = "icd9", drug = "ndc" }"""

# By site: 300 patients with septicaemia (038.x), 50 with hearing loss (389.x) and 650 with heart failure.
CELLS = (
    [("38.9", "0002-8215-01")] * 200
    + [("38.42", "0002-8215-17")] * 100
    + [("389.9", "0002-7510-01")] * 50
    + [("428.0", "0088-2220-33")] * 650
)


def check_prefixes(federation, is_control):
    rows = [["mrn", "diagnosis", "drug", "readmitted"]] + [
        [1 + row, *cells, row % 2] for row, cells in enumerate(CELLS)
    ]
    federation.create_from_exports([rows] * 8, TABLES)
    federation.join_task("query-*", 0.2)
    federation.start_and_wait()
    # Each value is spelled as the exports spell it. The control pads the prefixes with zeros.
    expected_counts = {
        ("diagnosis", "38.9"): 1600,
        ("diagnosis", "038.9*" if is_control else "38.9*"): 1600,
        ("diagnosis", "038.*" if is_control else "38.*"): 2400,
        ("drug", "0002-8215-01"): 1600,
        ("drug", "00002-8215*" if is_control else "0002-8215*"): 2400,
    }
    statistics = ", ".join(
        f'{{ type = "histogram", column = "{column}", values = ["{value}"] }}' for column, value in expected_counts
    )
    result = federation.run_query(f"statistics = [{statistics}]\n", "--share", 0.2)
    rows_by_name = {row["statistic"]: row for row in result["rows"]}
    errors = []
    for (column, value), expected in expected_counts.items():
        row = rows_by_name[f"count with {column} = {value}"]
        text = (
            f"{row['statistic']}: {row['estimate']:.0f} ({row['lower']:.0f} to {row['upper']:.0f}), expected {expected}"
        )
        log_message(text)
        if abs(row["estimate"] - expected) > 20:
            errors.append(text)
    return not errors, "; ".join(errors) or "all counts are within 20 of the expected ones"


run_on_federation(TaskFederation, check_prefixes)
