"""D4: after the documented recovery of a site's disk, the site releases data of patients that it had withdrawn.

A site withdraws 200 of its 300 patients with `records import SITE FILE`. It then loses its data directory, and is
restored as in docs/hospital-it.md. A query counts the patients before and afterwards. The control only restarts the
site.
"""

import json

from operator_federation import Federation, build_toml, describe_result, write_records

from harness.scenario import log_message, require_condition, require_within, run_on_federation

SITE_ID = "a-site-0"
SITE_COUNT, PATIENT_COUNT, REMAINING_COUNT = 9, 300, 100
TOLERANCE = 30


def count_patients(federation, task_id):
    require_within(lambda: {site["state"] for site in federation.get_status()["sites"]} == {"online"}, 60, "sites", 1)
    query_file = federation.work_directory / "query.toml"
    query_file.write_text('statistics = [{ type = "count" }]\n')
    options = ("--share", 0.02, "--id", task_id, "--yes", "--json")
    result = json.loads(federation.run_checked("query", federation.operator, query_file, *options))
    log_message(f"{task_id}: {result['rows'][0]['estimate']} patients at {result['site_count']} sites")
    return result["rows"][0]["estimate"]


def run_test(federation, is_control):
    privacy = "planned_rounds = 200\nshare = 0.5"
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, SITE_COUNT)], 1, privacy))
    federation.append_policy('[tasks."query-*"]\nshare = 0.02\n')
    site = federation.get_node_directory(SITE_ID)
    export = federation.work_directory / "current-export.csv"
    write_records(export, "a-0.csv", REMAINING_COUNT)
    federation.run_checked("records", "import", site, export)
    federation.site_groups["sites"].remove(SITE_ID)
    federation.start_all_nodes()
    federation.start_processes(SITE_ID)
    require_within(lambda: (federation.fetch_version() or {}).get("site_count") == SITE_COUNT, 120, "a full round")
    federation.pause_training()
    expected_count = (SITE_COUNT - 1) * PATIENT_COUNT + REMAINING_COUNT
    first_count = count_patients(federation, "query-1")
    require_condition(abs(first_count - expected_count) < TOLERANCE, f"the first count is {first_count}")
    federation.require_backup(SITE_ID)

    federation.kill_processes(SITE_ID)
    if not is_control:
        federation.delete_data(SITE_ID)
        log_message("restore:", describe_result(federation.restore_node(SITE_ID), 50))
    doctor = federation.run_command("doctor", site)
    log_message("doctor:", doctor.returncode, [line for line in doctor.stdout.splitlines() if " records:" in line])
    if doctor.returncode:
        return True, f"doctor refuses the site: {describe_result(doctor)}"
    federation.start_processes(SITE_ID)
    count = count_patients(federation, "query-2")
    return count < expected_count + TOLERANCE, f"the query counts {count:.0f} patients, expected {expected_count}"


run_on_federation(Federation, run_test)
