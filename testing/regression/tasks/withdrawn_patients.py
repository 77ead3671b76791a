"""Patients whom `records import` has removed from the site's snapshot must not enter a task's later release.

--trigger kill: the import is killed after it has printed the new snapshot of main.
--trigger setting: records.csv in node.toml names the new export, and the import exits with 0 while the site runs.
"""

import json
import subprocess
import time

from task_federation import TaskFederation, write_csv

from harness.scenario import log_message, require_condition, require_within, run_scenario

RECORDS = """[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]
"""
TABLES = (
    f'[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nepsilon = 100\nshare = 0.2\nplanned_rounds = 5\n{RECORDS}'
)
TASK = f'id = "second"\n[privacy]\nshare = 0.2\nplanned_rounds = 5\n[schedule]\nperiod = "10s"\n{RECORDS}'
QUERY = 'statistics = [{ type = "histogram", column = "ward", values = ["withdrawn"] }]\n'
WITHDRAWN_COUNT = 500


def create_rows(row_count):
    return [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(row_count)]


def count_withdrawn_rows(federation, site_id, directory):
    return (federation.get_data_directory(site_id) / directory / "current/records.csv").read_text().count("withdrawn")


def import_and_kill(federation, site_id, export_path):
    command = federation.build_command(["records", "import", federation.get_node_directory(site_id), export_path])
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        for line in process.stdout:
            log_message("import:", line.rstrip())
            if line.startswith("Snapshot: "):
                process.kill()
                break
    require_condition(process.returncode == -9, f"the import exited with {process.returncode} before SIGKILL")


def check_withdrawal(arguments, work_directory):
    federation = TaskFederation(arguments.product, work_directory)
    kept_rows = create_rows(40000)
    withdrawn_rows = [[900000 + row, "withdrawn", 1] for row in range(WITHDRAWN_COUNT)]
    federation.create_from_exports([kept_rows + withdrawn_rows] + [create_rows(2000)] * 7, TABLES, 'period = "0s"')
    site_id = federation.site_ids[0]
    federation.join_task("second", 0.2)
    for each in federation.site_ids[:-1]:
        federation.join_task("query-*", 0.2, site_id=each)
    federation.start_and_wait()
    federation.run_checked("task", "add", federation.directory, federation.write_file("second.toml", TASK))
    require_within(lambda: federation.get_tasks()["second"]["latest_version"] >= 1, 180, "a version of the task", 0.5)
    federation.run_checked("task", "pause", federation.directory, "second")
    # The query is retried until the last site has joined it.
    path = federation.write_file("query.toml", QUERY)
    query = federation.start_command(
        "query", "query", federation.directory, path, "--yes", "--id", "query-1", "--share", 0.2
    )
    require_within(lambda: "is retried" in federation.read_log("query"), 120, "the query waits for the last site")

    export_path = work_directory / "export-without-withdrawn.csv"
    write_csv(export_path, kept_rows)
    node_directory = federation.get_node_directory(site_id)
    if arguments.control:
        log_message(federation.run_checked("records", "import", node_directory, export_path))
    elif arguments.trigger == "kill":
        import_and_kill(federation, site_id, export_path)
    else:
        config_path = node_directory / "node.toml"
        config_path.write_text(config_path.read_text().replace(federation.export_paths[0].name, export_path.name))
        log_message(federation.run_checked("records", "import", node_directory))
    if arguments.trigger == "kill":
        federation.stop_processes(site_id)
        federation.start_processes(site_id)
    time.sleep(20)

    paid_count = len(federation.list_releases(site_id, "second"))
    federation.join_task("query-*", 0.2, site_id=federation.site_ids[-1])
    federation.run_checked("task", "resume", federation.directory, "second")
    require_condition(query.wait(180) == 0, federation.read_log("query"))
    result = json.loads(federation.run_checked("task", "result", federation.directory, "query-1", "--json"))
    estimate = result["rows"][0]["estimate"]
    require_within(lambda: len(federation.list_releases(site_id, "second")) > paid_count, 120, "a further release", 1)
    main_count = count_withdrawn_rows(federation, site_id, "records")
    task_count = count_withdrawn_rows(federation, site_id, "tasks/second/records")
    return estimate < 20 and main_count == task_count == 0, (
        f"after the import, the query counted {estimate:.0f} of the {WITHDRAWN_COUNT} withdrawn patients, and the "
        f"training task paid for a release on a snapshot with {task_count} of them; main's snapshot has {main_count}"
    )


run_scenario(
    check_withdrawal, 900, lambda parser: parser.add_argument("--trigger", choices=["kill", "setting"], default="kill")
)
