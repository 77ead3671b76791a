"""Under the hospital unit, whether a site declines a query must not depend on one patient's row."""

import json
import random
import re

from task_federation import TaskFederation

from harness.scenario import log_message, require_condition, require_within, run_on_federation

PATIENT_ID = "P7654321"
SITE_INDEX = 3
TABLES = """[model]
dimension = 4096
[privacy]
unit = "hospital"
share = 0.5
planned_rounds = 10
[records]
label = "readmitted"
categorical = ["diagnosis", "sex"]"""


def create_exports():
    generator = random.Random(1)
    exports = [
        [["mrn", "diagnosis", "sex", "readmitted"]]
        + [
            [f"P{site}{row:06d}", generator.choice(["I50", "E11", "J44"]), generator.choice("FM"), row % 2]
            for row in range(2000)
        ]
        for site in range(8)
    ]
    exports[SITE_INDEX].insert(60, [PATIENT_ID, "B20", "M", 1])
    return exports


def count_willing_sites(federation, task_id, columns):
    """Runs a query that names `columns`, and returns the number of sites that `status` shows checked in for it."""
    conditions = ", ".join(f'{{ column = "{column}", values = ["x"] }}' for column in columns)
    path = federation.write_file(
        f"{task_id}.toml", f'max_records = 1000\nwhere = [{conditions}]\nstatistics = [{{ type = "count" }}]\n'
    )
    federation.start_command(task_id, "query", federation.directory, path, "--yes", "--id", task_id)

    def find_region_after_retry():
        national, region = federation.get_status()["groups"]
        numbers = [each["round"] for each in national["recent_rounds"] if each["task"] == task_id and each["refusal"]]
        return region if len(numbers) >= 2 and region["round"] in numbers else None

    region = require_within(find_region_after_retry, 120, f"2 refused rounds of {task_id}", 0.5)
    federation.kill_processes(task_id)
    federation.run_checked("task", "close", federation.directory, task_id)
    joined_ids = [each for each in federation.site_ids if f"has joined task {task_id}" in federation.read_log(each)]
    log_message(f"columns {columns}: checked_in_sites {region['checked_in_sites']}; joined by their logs: {joined_ids}")
    return region["checked_in_sites"]


def check_declines(federation, is_control):
    federation.create_from_exports(create_exports(), TABLES)
    if is_control:
        for site_id in federation.site_ids:
            (federation.get_node_directory(site_id) / "records.toml").write_text("header_line = 1\n")
    federation.join_task("query-*", 0.01)
    federation.start_and_wait()
    report = federation.run_checked("privacy", "report", federation.get_node_directory(federation.site_ids[SITE_INDEX]))
    log_message(re.search("It covers.*", report)[0])
    answers = {
        "+".join(columns): count_willing_sites(federation, f"query-{index}", columns)
        for index, columns in enumerate([["P7654322"], [PATIENT_ID, "B20"], [PATIENT_ID, "E11"]])
    }
    release_count = sum(len(federation.read_ledger(site_id)["releases"]) for site_id in federation.site_ids)
    require_condition(release_count == 0, f"release_count is {release_count}, expected 0")
    return not any(answers.values()), f"checked_in_sites, with 0 releases in all ledgers: {json.dumps(answers)}"


run_on_federation(TaskFederation, check_declines)
