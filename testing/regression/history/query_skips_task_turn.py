"""A query restarts the rotation of the tasks at main, so a later task waits for several rounds of main.

main and the task `second` are always due. A query is submitted during each of 3 consecutive rounds of main. `second`
must wait for at most one round of main. The control submits no query.
"""

import itertools

from federation import TaskFederation
from harness.scenario import log_message, require_condition, require_within, run_scenario

QUERY_COUNT = 3


def check_turns(arguments, work_directory):
    federation = TaskFederation(
        arguments.product,
        work_directory,
        {"north": 8},
        "share = 0.4\nplanned_rounds = 100\nmin_sites = 8",
        'period = "0s"',
    )
    federation.update_policy(*federation.site_ids, training_duration="5s")
    federation.join_tasks("query-*", 0.05)
    federation.join_tasks("second", 0.4)
    federation.start_all_nodes()
    federation.require_version(0)
    require_condition(federation.add_task("second", 0.4, 100, "0s").returncode == 0, "task add failed")
    task_ids = []

    def wait_for_round(task_id):
        """Returns once a new version of a round of a task with the prefix `task_id` is served."""

        def read_next_record():
            record = federation.fetch_record(len(task_ids))
            task_ids.extend([record.get("task", "main") if record["round"] else None] if record else [])
            return record and record["round"] and task_ids[-1].startswith(task_id)

        require_within(read_next_record, 90, f"a version of {task_id}", 0.05)

    wait_for_round("second")
    first_index = len(task_ids)
    for index in range(QUERY_COUNT):  # The next round is one of main, and the query waits for its end.
        if not arguments.control:
            federation.start_command(f"query-{index}", *federation.build_query(f"query-{index}", 0.05))
        wait_for_round("main" if arguments.control else "query")
    wait_for_round("second")
    order = [task_id for task_id in task_ids[first_index:] if task_id]
    log_message("rounds after the first of `second`:", order)
    groups = itertools.groupby(order, lambda task_id: task_id == "second")
    wait_count = max(list(group).count("main") for _, group in groups)
    return wait_count <= 1, f"the task `second` waited for {wait_count} rounds of main, expected 1: {order}"


run_scenario(check_turns, 400)
