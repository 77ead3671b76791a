"""O16, F9, T1: the dashboard and the regional replicas work after many queries.

Each query counts a cohort that a list of 3,000 ICD-10 codes defines, which is within the limit of 32 KiB for a task.
The control lists 10 codes. `--check dashboard` runs 45 queries, and `--check heap` up to 300.
"""

import json

from limits_federation import create_csv_federation

from harness.scenario import log_message, require_condition, run_scenario, send_request, wait_until

QUERY_COUNTS = {"dashboard": 45, "heap": 300}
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
    return federation.run_command("query", federation.directory, path, "--share", "0.001", "--yes", "--wait", "120")


def list_critical_problems(federation):
    status, body, _ = send_request(federation.get_port("national-0"), "/dashboard/state.json", 20)
    require_condition(status == 200, f"the dashboard answered {status}")
    return [problem["summary"] for problem in json.loads(body)["problems"] if problem["severity"] == "critical"]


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
