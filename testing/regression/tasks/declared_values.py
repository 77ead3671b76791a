"""A row whose cell is outside a column's declared `values` must be skipped."""

from task_federation import TaskFederation

from harness.scenario import log_message, run_on_federation


def check_declared_values(federation, is_control):
    # In the control, the declared column is also a feature of the model.
    tables = f"""[model]
dimension = 4096
[privacy]
unit = "patient"
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = {["ward", "consent"] if is_control else ["ward"]}"""
    rows = [["mrn", "ward", "consent", "readmitted"]] + [
        [1 + row, f"ward{row % 5}", "withdrawn" if row < 50 else "given", row % 2] for row in range(1000)
    ]
    federation.create_from_exports([rows] * 8, tables)
    node_directory = federation.get_node_directory(federation.site_ids[0])
    (node_directory / "records.toml").write_text('[columns]\nconsent = { values = ["given"] }\n')
    result = federation.run_command("records", "import", node_directory)
    log_message(f"records import exited with {result.returncode}:\n{result.stdout}{result.stderr[:300]}")
    if result.returncode == 2:
        return True, "the import refused the declaration"
    lines = (node_directory / "data/records/current/records.csv").read_text().splitlines()[1:]
    withdrawn_count = sum(int(line.split(",")[0]) <= 50 for line in lines)
    return withdrawn_count == 0, f"the snapshot has {withdrawn_count} of the 50 rows outside the declared values"


run_on_federation(TaskFederation, check_declared_values)
