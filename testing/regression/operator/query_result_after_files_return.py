"""O5, T6: a query's result stays unavailable after its lost files have been copied back.

The national group and the two regions that keep the result lose their disks. The files are then returned as in "Lost
files" of docs/reference/recovery.md. The control restores the same backup before the group starts.
"""

import shutil

from operator_federation import Federation, build_toml, describe_result, list_keeping_regions

from harness.scenario import log_message, require_within, run_on_federation

REGION_IDS = ["a", "b", "c"]


def copy_files_back(federation, node_id):
    other = federation.work_directory / "other"
    shutil.copytree(federation.get_node_directory(node_id), other, ignore=shutil.ignore_patterns("data"))
    federation.run_checked("restore", other, federation.get_backup_directory(node_id))
    federation.stop_processes(node_id)
    for file in (other / "data/payloads").iterdir():
        target = federation.get_data_directory(node_id) / "payloads" / file.name
        if not target.exists():
            shutil.copy(file, target)
    federation.start_processes(node_id)


def has_all_files(federation):
    status = federation.get_status()
    return status["latest_version"] is not None and not status["lost_version_count"]


def run_test(federation, is_control):
    regions = [(each, 1, 8) for each in REGION_IDS]
    federation.initialize_nodes(build_toml(federation.work_directory, regions, 3, "planned_rounds = 200\nshare = 0.5"))
    federation.append_policy('[tasks."query-*"]\nshare = 0.01\n')
    federation.start_all_nodes()
    federation.require_version(2)
    federation.pause_training()
    query_file = federation.work_directory / "query.toml"
    query_file.write_text('statistics = [{ type = "count" }]\n')
    query = ("query", federation.operator, query_file, "--share", 0.01, "--id", "query-1", "--yes", "--json")
    expected_result = federation.run_checked(*query)
    record_number = federation.fetch_json("/v1/tasks/query-1/models/latest")[1]["record"]
    federation.require_backup("national-0")

    lost_ids = [f"{each}-replica-0" for each in list_keeping_regions(REGION_IDS, record_number)]
    federation.replace_disks(*federation.national_ids, *lost_ids, restored_ids=["national-0"] * is_control)
    log_message("after the recovery:", federation.list_problems())
    if not is_control:
        copy_files_back(federation, "national-0")
    require_within(lambda: has_all_files(federation), 300, "status counts no lost version", 2)
    log_message("with all files:", federation.list_problems())
    log_message("audit:", describe_result(federation.run_audit(node_ids=["national-1"]), 120))

    repeated = federation.run_command(*query)
    stored = federation.run_command("task", "result", federation.operator, "query-1", "--json")
    statuses = {
        path: federation.fetch_json(f"/v1/tasks/query-1/{path}", "national-1")[0] for path in ("result", "models/1")
    }
    return (
        repeated.stdout.strip() == stored.stdout.strip() == expected_result and statuses["result"] == 200,
        f"task result: {describe_result(stored, 120)}; repeated query: exit {repeated.returncode}; HTTP: {statuses}",
    )


run_on_federation(Federation, run_test)
