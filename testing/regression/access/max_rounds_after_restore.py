"""The national group loses its disks after a task that no site has joined was refused several times.

Usage: PRODUCT [--control]. --control restarts the national replica with its disk.
"""

import time

from federation import Federation
from harness.scenario import log_message, require_within, run_on_federation

MAX_ROUNDS = 8


def run_test(federation, is_control):
    federation.initialize_nodes(
        {"a": (1, 8)},
        schedule=f'period = "4s"\ndeadline = "20s"\ngrace = "5s"\nmax_rounds = {MAX_ROUNDS}\nstart_paused = true',
    )
    federation.start_all_nodes()
    federation.require_version(0)
    federation.add_query("query-1")
    require_within(
        lambda: len(federation.find_events("national", r"round \d+: refused")) >= 6, 120, "6 rounds are refused"
    )
    federation.run_checked("task", "close", federation.directory, "query-1")
    federation.run_checked("resume", federation.directory)
    federation.require_version(2)
    federation.run_checked("pause", federation.directory)
    time.sleep(3)
    log_message(federation.run_checked("task", "list", federation.directory))
    federation.kill_processes("national-0")
    if not is_control:
        federation.delete_data("national-0")
    federation.start_processes("national-0")
    require_within(federation.get_latest, 120, "latest is served again")
    federation.run_checked("resume", federation.directory)
    log_message(federation.run_command("task", "resume", federation.directory, "main"))
    is_complete = bool(federation.wait_for_version(MAX_ROUNDS, 35))
    log_message(federation.run_checked("task", "list", federation.directory))
    log_message(federation.get_status_text()[:600])
    return is_complete, f"main has {federation.get_number()} trained versions; max_rounds = {MAX_ROUNDS}"


run_on_federation(Federation, run_test, 500)
