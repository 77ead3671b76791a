"""Repeating a query's command must print the stored result at no cost, also after an unrelated roster."""

from task_federation import TaskFederation

from harness.scenario import log_message, run_on_federation

TABLES = """[model]
dimension = 4096
[privacy]
unit = "patient"
share = 0.5
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]"""
QUERY = 'statistics = [{ type = "count" }]\n'


def check_repetition(federation, is_control):
    rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(2000)]
    federation.create_from_exports([rows] * 8, TABLES, 'period = "0s"\nstart_paused = true\ndeadline = "15m"')
    federation.join_task("query-*", 0.1)
    federation.start_and_wait()
    first = federation.run_query(QUERY, "--share", 0.1)
    settings_path = federation.work_directory / "federation.toml"
    if not is_control:
        settings_path.write_text(settings_path.read_text().replace('deadline = "15m"', 'deadline = "16m"'))
    federation.publish_roster("--settings", settings_path)
    named = federation.run_command(
        "query", federation.directory, federation.work_directory / "query.toml", "--share", 0.1, "--id", first["task"]
    )
    log_message(f"with --id {first['task']}, the command exited with {named.returncode}: {named.stderr.strip()[-120:]}")
    second = federation.run_query(QUERY, "--share", 0.1)
    task_ids = [release["task"] for release in federation.read_ledger(federation.site_ids[0])["releases"]]
    return first == second and len(task_ids) == 1, f"the same command twice made a site pay for the tasks {task_ids}"


run_on_federation(TaskFederation, check_repetition)
