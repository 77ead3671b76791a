"""After a hospital has removed a task's rule, its site must read no further record for that task."""

import re
import time

from task_federation import TaskFederation, replace_csv

from harness.scenario import log_message, require_within, run_on_federation

TABLES = """[model]
dimension = 4096
[privacy]
unit = "patient"
share = 0.2
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]"""
TASK = """id = "hiv"
[privacy]
share = 0.5
planned_rounds = 100
[schedule]
period = "3s"
[records]
patient_id = "mrn"
label = "hiv"
categorical = ["ward"]
"""
NEW_PATIENT_ID = "777777"


def check_removed_rule(federation, is_control):
    rows = [["mrn", "ward", "readmitted", "hiv"]] + [
        [1 + row, f"ward{row % 5}", row % 2, row % 3 % 2] for row in range(2000)
    ]
    federation.create_from_exports([rows] * 9, TABLES, 'period = "0s"')
    site_id = federation.site_ids[0]
    # In the control, the site never has the rule.
    for each in federation.site_ids[1 if is_control else 0 :]:
        federation.join_task("hiv", 0.5, site_id=each)
    federation.start_and_wait()
    federation.run_checked("task", "add", federation.directory, federation.write_file("hiv.toml", TASK))
    require_within(lambda: federation.get_tasks()["hiv"]["latest_version"] >= 2, 180, "2 versions of the task", 0.5)
    policy_path = federation.get_node_directory(site_id) / "policy.toml"
    policy_path.write_text(re.sub(r"(?s)\[tasks\..*", "", policy_path.read_text()))
    require_within(lambda: "has no table [tasks.hiv]" in federation.read_log(site_id), 60, "the site declines the task")
    paid_count = len(federation.list_releases(site_id, "hiv"))

    table_path = federation.get_data_directory(site_id) / "tasks/hiv/records/current/records.csv"

    def find_row(patient_id):
        return table_path.exists() and re.findall(f"(?m)^{patient_id},.*", table_path.read_text())

    replace_csv(federation.export_paths[0], rows + [[NEW_PATIENT_ID, "ward1", 0, 1]])
    time.sleep(15)
    renamed_rows = find_row(NEW_PATIENT_ID)
    output = federation.run_checked("records", "import", federation.get_node_directory(site_id))
    log_message("further releases:", len(federation.list_releases(site_id, "hiv")) - paid_count)
    is_imported = "Snapshot of task hiv" in output
    return not renamed_rows and not is_imported, (
        f"without a rule, the running site copied a later export's new row to the task's snapshot: {renamed_rows}; "
        f"'records import' renewed that snapshot: {is_imported}"
    )


run_on_federation(TaskFederation, check_removed_rule)
