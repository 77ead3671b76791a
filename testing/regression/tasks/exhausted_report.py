"""A site whose privacy report says that it declines every round must make no further release."""

import re

from task_federation import TaskFederation

from harness.scenario import log_message, require_within, run_on_federation

QUERY = 'statistics = [{ type = "count" }]\n'


def check_report(federation, is_control):
    # The 10% that `main` leaves is below the cost of one of its 3 rounds. In the control it leaves 40%.
    tables = f"""[model]
dimension = 4096
[privacy]
unit = "patient"
share = {0.6 if is_control else 0.9}
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]"""
    rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(2000)]
    federation.create_from_exports([rows] * 8, tables)
    federation.join_task("query-*", 0.01)
    federation.start_and_wait()
    federation.run_checked("resume", federation.directory)
    require_within(lambda: federation.get_tasks()["main"]["state"] == "finished", 180, "main has finished", 1)
    site_id = federation.site_ids[0]
    report = federation.run_checked("privacy", "report", federation.get_node_directory(site_id))
    statement = re.search("Remaining: .*", report)[0]
    log_message(federation.run_checked("ledger", federation.get_node_directory(site_id)))
    before = federation.read_ledger(site_id)
    for index in range(3):
        federation.run_query(QUERY, "--id", f"query-{index}")
    after = federation.read_ledger(site_id)
    added_count = len(after["releases"]) - len(before["releases"])
    return not ("declines every round" in statement and added_count), (
        f'the report said "{statement}"; the site then made {added_count} releases, and its epsilon rose from '
        f"{before['budget']['epsilon_spent']:.3f} to {after['budget']['epsilon_spent']:.3f}"
    )


run_on_federation(TaskFederation, check_report)
