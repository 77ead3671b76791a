"""O16, F9, T1: the dashboard and the regional replicas work after many queries.

Each query counts a cohort that a list of 3,000 ICD-10 codes defines, which is within the limit of 32 KiB for a task.
The control lists 10 codes. `--check dashboard` runs 45 queries, and `--check heap` up to 300. `--check generated`
copies one query 5,000 times with HistoryGenerator, so PRODUCT must be a checkout whose tests are compiled.
"""

import json
import time

from limits_federation import create_csv_federation

from harness.scenario import log_message, require_condition, run_scenario, send_request, wait_until

QUERY_COUNTS = {"dashboard": 45, "heap": 300, "generated": 1}
GENERATED_COUNT = 5000
TIMEOUT_S = 600
SHARE = "0.0001"
TABLES = '[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nplanned_rounds = 10\nshare = 0.1\n'
CODES = [f"{letter}{category:02}.{digit}0" for letter in "CEI" for category in range(100) for digit in range(10)]


def add_arguments(parser):
    parser.add_argument("--check", choices=QUERY_COUNTS, required=True)


def run_query(federation, index, codes):
    path = federation.work_directory / "query.toml"
    path.write_text(
        f'where = [{{ column = "diagnosis", values = {json.dumps(codes)} }}, {{ column = "age", max = {100 + index} }}]\n'
        'statistics = [{ type = "count" }]\n'
    )
    return federation.run_command("query", federation.directory, path, "--share", SHARE, "--yes", "--wait", "120")


def list_critical_problems(federation):
    status, body, _ = send_request(federation.get_port("national-0"), "/dashboard/state.json", 20)
    require_condition(status == 200, f"the dashboard answered {status}")
    return [problem["summary"] for problem in json.loads(body)["problems"] if problem["severity"] == "critical"]


def run_timed(federation, *arguments):
    start = time.monotonic()
    output = federation.run_checked(*arguments, federation.directory)
    log_message(f"{' '.join(arguments)}: {len(output.splitlines())} lines in {time.monotonic() - start:.1f} s")
    return output


def run_timed_query(federation, index, node_ids):
    start = time.monotonic()
    result = run_query(federation, index, CODES)
    require_condition(result.returncode == 0, f"query {index} failed: {result.stderr}")
    duration_s = time.monotonic() - start
    heaps = {node_id: round(federation.measure_heap(node_id)) for node_id in node_ids}
    log_message(f"a query took {duration_s:.1f} s; live heaps in MB: {heaps}")


def check_generated_tasks(federation):
    node_ids = ["north-replica-0", "national-0", "keyholder-0"]
    run_timed_query(federation, 2, node_ids)
    federation.run_checked("pause", federation.directory)
    federation.append_versions(GENERATED_COUNT, GENERATED_COUNT, TIMEOUT_S)
    federation.require_version(2, TIMEOUT_S)
    for index in (3, 4):
        require_condition(len(run_timed(federation, "task", "list").splitlines()) > GENERATED_COUNT, "task list")
        require_condition(len(run_timed(federation, "status").splitlines()) < 200, "status lists every task")
        status, body, _ = send_request(federation.get_port(node_ids[0]), "/v1/tasks", 60)
        require_condition(status == 200 and len(json.loads(body)) > GENERATED_COUNT, f"/v1/tasks answered {status}")
        run_timed_query(federation, index, node_ids)
    federation.stop_processes(*node_ids)
    federation.delete_data(*node_ids)
    federation.start_processes(*node_ids)
    for node_id in node_ids:
        federation.wait_until_ready(node_id, TIMEOUT_S)
    run_timed_query(federation, 5, node_ids)


def check_queries(arguments, work_directory):
    federation = create_csv_federation(arguments.product, work_directory, TABLES)
    for site_id in federation.site_groups["sites"]:
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('training_duration = "300ms"\n[tasks."query-*"]\nshare = 0.001\n')
    federation.start_all_nodes()
    federation.require_version(1)
    query_count = QUERY_COUNTS[arguments.check]
    for index in range(1, query_count + 1):
        result = run_query(federation, index, CODES[:10] if arguments.control else CODES)
        if failed_ids := federation.list_out_of_memory(federation.processes):
            return False, f"{failed_ids} exited with OutOfMemoryError at query {index}"
        require_condition(result.returncode == 0, f"query {index} failed: {result.stderr}")
        if index % 10 == 0:
            log_message(f"{index} queries have their results")
    if arguments.check == "heap":
        return True, f"{query_count} queries have their results, and no node exited"
    if arguments.check == "generated":
        check_generated_tasks(federation)
        query_count += GENERATED_COUNT + 4
    status = federation.run_command("status", federation.directory)
    require_condition(status.returncode == 0 and "CRITICAL" not in status.stdout, f"status: {status.stdout}")
    list_critical_problems(federation)  # The first request starts the dashboard's polling.
    if wait_until(lambda: not list_critical_problems(federation), 30, 3) and not list_critical_problems(federation):
        return True, f"after {query_count} queries, neither status nor the dashboard shows a critical problem"
    return (
        False,
        f"after {query_count} queries, status is healthy, but the dashboard shows {list_critical_problems(federation)}",
    )


run_scenario(check_queries, 3600, add_arguments)
