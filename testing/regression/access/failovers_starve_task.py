"""The national replica restarts every 17 s, while a task with a period of 20 s runs beside `main`.

Usage: PRODUCT [--control]. With --control, `main` is paused, and the restarts are the same.
"""

import time

from federation import Federation
from harness.scenario import log_message, require_within, run_on_federation

PERIOD_S, RESTART_COUNT = 20, 5


def run_test(federation, is_control):
    federation.initialize_nodes({"a": (1, 8)}, 3, 'period = "2s"\ndeadline = "15s"\ngrace = "5s"')
    federation.append_policy(federation.site_ids, "[tasks.second]\nshare = 0.1")
    federation.start_all_nodes()
    federation.require_version(1)
    if is_control:
        federation.run_checked("task", "pause", federation.directory, "main")
    federation.add_task("second", f"{PERIOD_S}s")
    require_within(lambda: federation.get_number("second") >= 1, 120, "the second task has version 1")
    start_time, first_number = time.monotonic(), federation.get_number()
    for _ in range(RESTART_COUNT):
        leader_id = federation.find_leader()
        federation.kill_processes(leader_id)
        federation.start_processes(leader_id)
        time.sleep(17)
        log_message(f"main: {federation.get_number()}, second: {federation.get_number('second')}")
    count = require_within(lambda: federation.get_latest("second"), 30, "latest is served")["version"] - 1
    return (
        count > 0,
        (
            f"in {time.monotonic() - start_time:.0f} s with {RESTART_COUNT} failovers, the task with a period of "
            f"{PERIOD_S} s got {count} versions, and main {federation.get_number() - first_number}"
        ),
    )


run_on_federation(Federation, run_test, 500)
