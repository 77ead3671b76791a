"""A site must not train a task on an export that `records import` has rejected for that task."""

import json
import time

from task_federation import TaskFederation, write_csv

from harness.scenario import log_message, require_condition, require_within, run_on_federation

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "{label}"\ncategorical = ["ward"]\n'
TABLES = '[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nshare = 0.2\nplanned_rounds = 3\n' + RECORDS.format(
    label="readmitted"
)
TASK = 'id = "mortality"\n[privacy]\nshare = 0.5\nplanned_rounds = 8\n[schedule]\nperiod = "5s"\n' + RECORDS.format(
    label="died"
)


def create_rows(label_name, positive_value):
    return [["mrn", "ward", "readmitted", label_name]] + [
        [1 + row, f"ward{row % 5}", row % 2, positive_value if row % 3 == 0 else 0] for row in range(3000)
    ]


def check_rejected_export(federation, is_control):
    federation.create_from_exports([create_rows("died", 1)] * 9, TABLES, 'period = "0s"')
    site_id = federation.site_ids[0]
    federation.join_task("mortality", 0.5)
    federation.start_and_wait()
    federation.run_checked("task", "add", federation.directory, federation.write_file("mortality.toml", TASK))
    require_within(
        lambda: federation.get_tasks()["mortality"]["latest_version"] >= 1, 180, "a version of the task", 0.5
    )
    federation.run_checked("task", "pause", federation.directory, "mortality")
    require_within(lambda: federation.get_tasks()["main"]["state"] == "finished", 120, "main has finished", 1)
    time.sleep(5)

    # The new export, written in place, spells every death as "deceased". In the control it lacks that column.
    write_csv(federation.export_paths[0], create_rows("expired", 1) if is_control else create_rows("died", "deceased"))
    data_directory = federation.get_data_directory(site_id)
    main_snapshot = (data_directory / "records/current").resolve()
    result = federation.run_command("records", "import", federation.get_node_directory(site_id))
    log_message(f"records import exited with {result.returncode}: {result.stderr.strip()}")
    require_condition("task mortality now has no records" in result.stderr, "the import was not rejected")
    log_message("main's snapshot was replaced:", (data_directory / "records/current").resolve() != main_snapshot)
    paid_count = len(federation.list_releases(site_id, "mortality"))
    time.sleep(15)
    federation.run_checked("task", "resume", federation.directory, "mortality")
    require_within(lambda: federation.get_tasks()["mortality"]["latest_version"] >= 6, 180, "version 6 of the task", 1)
    added_count = len(federation.list_releases(site_id, "mortality")) - paid_count
    manifest_path = data_directory / "tasks/mortality/records/current/manifest.json"
    problem = json.loads(manifest_path.read_text())["problem"] if manifest_path.exists() else "no snapshot"
    return added_count == 0, f"the site paid for {added_count} releases of the task after the rejection, on: {problem}"


run_on_federation(TaskFederation, check_rejected_export)
