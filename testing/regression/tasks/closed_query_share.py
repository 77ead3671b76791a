"""Closing a query whose round was paid and refused must not free the share that the sites have spent."""

import sqlite3
from contextlib import closing

from task_federation import TaskFederation

from harness.scenario import log_message, require_condition, require_within, run_on_federation

RECORDS = """[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]
"""
TABLES = f'[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nshare = 0.5\nplanned_rounds = 5\n{RECORDS}'
TASK = f'id = "second"\n[privacy]\nshare = 0.5\nplanned_rounds = 2\n{RECORDS}'
SCHEDULE = 'period = "0s"\nstart_paused = true\ndeadline = "30s"\ngrace = "10s"'


def count_releases(federation, site_id):
    path = federation.get_data_directory(site_id) / "ledger.db"
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return database.execute("SELECT COUNT(*) FROM releases").fetchone()[0]


def check_free_share(federation, is_control):
    rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(2000)]
    federation.create_from_exports([rows] * 8, TABLES, SCHEDULE)
    *other_ids, slow_id = federation.site_ids
    federation.update_policy(slow_id, training_duration="6s")
    federation.join_task("query-*", 0.3)
    federation.join_task("second", 0.5)
    federation.start_and_wait()

    path = federation.write_file("query.toml", 'statistics = [{ type = "count" }]\n')
    query = federation.start_command(
        "query", "query", federation.directory, path, "--yes", "--id", "query-1", "--share", 0.3
    )
    require_within(lambda: all(count_releases(federation, each) for each in other_ids), 90, "7 sites have paid", 0.05)
    if not is_control:
        federation.kill_processes(slow_id)
        require_condition(count_releases(federation, slow_id) == 0, "the slow site paid before it was killed")
        require_within(
            lambda: any(each["refusal"] for each in federation.get_status()["groups"][0]["recent_rounds"]),
            120,
            "the paid round is refused",
            1,
        )
        federation.start_processes(slow_id)
    query.wait(180)
    log_message(federation.read_log("query"))
    log_message(federation.run_checked("task", "close", federation.directory, "query-1"))
    log_message("\n" + federation.run_checked("task", "list", federation.directory))

    # main plans 50% and the query has cost 30%, so 20% is free.
    path = federation.write_file("second.toml", TASK)
    plan = federation.run_command("task", "plan", federation.directory, path)
    addition = federation.run_command("task", "add", federation.directory, path)
    log_message(f"task plan exited with {plan.returncode}:\n{plan.stdout}{plan.stderr}")
    if addition.returncode:
        return addition.returncode == 2 and plan.returncode == 2, f"task add refused: {addition.stderr.strip()}"
    federation.run_checked("resume", federation.directory)
    require_within(
        lambda: all(task["state"] != "running" for task in federation.get_tasks().values()), 240, "all tasks end", 1
    )
    tasks = federation.get_tasks()
    return False, (
        f"task plan exited with {plan.returncode} and task add with 0 for 50% of the cap, of which 20% was free; main "
        f"then saved {tasks['main']['latest_version']} of its 5 planned versions, and the new task "
        f"{tasks['second']['latest_version']} of 2"
    )


run_on_federation(TaskFederation, check_free_share)
