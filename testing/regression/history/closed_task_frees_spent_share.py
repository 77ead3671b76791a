"""`task close` frees a share that the sites pay, so a later query takes the budget of main.

main has 50% of the cap, and query-1 the other 50%. The sites pay for query-1, and it is closed. A second query of 50%
must then be refused. --variant refused: 3 key holders crash in the paid round. --variant running: no fault, and the task
is closed while its round runs. The control closes it after its version is served.
"""

import re

from federation import TaskFederation
from harness.scenario import log_message, require_condition, require_within, run_scenario

PLANNED_ROUNDS = 3


def add_arguments(parser):
    parser.add_argument("--variant", choices=("refused", "running"), default="refused")


def check_shares(arguments, work_directory):
    federation = TaskFederation(
        arguments.product,
        work_directory,
        {"north": 9},
        f"share = 0.5\nplanned_rounds = {PLANNED_ROUNDS}\nmin_sites = 8",
        'period = "0s"\nstart_paused = true',
    )
    is_running = arguments.variant == "running" and not arguments.control
    slow_ids = federation.site_ids if arguments.variant == "running" else federation.site_ids[-1:]
    federation.update_policy(*slow_ids, training_duration="10s" if arguments.variant == "running" else "4s")
    federation.join_tasks("query-*", 0.5)
    federation.start_all_nodes()
    federation.require_version(0)
    first_query = federation.start_command("query-1", *federation.build_query("query-1", 0.5))
    if is_running:
        federation.require_log_lines("round 1: spec has", "national-0")
    else:
        if not arguments.control:
            federation.require_log_lines("round 1: release delivered", "sites", count=8)
            holder_ids = federation.list_nodes("keyholder-*")[:3]
            federation.kill_processes(*holder_ids)
            federation.start_processes(*holder_ids)
        require_condition(first_query.wait(120) == (not arguments.control), federation.read_log("query-1"))
        log_message("query-1:", federation.read_log("query-1").splitlines()[-1])
    log_message(federation.run_checked("task", "close", federation.directory, "query-1"))
    second_query = federation.run_command(*federation.build_query("query-2", 0.5))
    log_message(
        f"query-2 exited with {second_query.returncode}:", *re.findall("Task .* free|nareva: .*", second_query.stderr)
    )
    federation.run_checked("resume", federation.directory)
    require_within(lambda: federation.list_tasks()["main"]["state"] == "finished", 150, "main is finished", 1)
    tasks = federation.list_tasks()
    shares = {task_id: round(task["committed_share"], 3) for task_id, task in tasks.items()}
    version_count = tasks["main"]["latest_version"]
    return (
        second_query.returncode == 2 and version_count == PLANNED_ROUNDS,
        (
            f"query-2 exited with {second_query.returncode}, expected 2; main finished with {version_count} of"
            f" {PLANNED_ROUNDS} planned versions; committed shares {shares}"
        ),
    )


run_scenario(check_shares, 400, add_arguments)
