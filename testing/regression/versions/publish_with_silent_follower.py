"""Runs model republish and model approve while one of three national replicas, a follower, is paused.

Usage: publish_with_silent_follower.py PRODUCT [--control]. The control kills the follower instead.
"""

import signal
import subprocess
import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation, wait_until

COMMAND_TIMEOUT_S = 90


def run_test(federation, is_control):
    federation.create_federation(build_toml(period='"5s"'))
    federation.start_all_nodes()
    federation.require_version(4)
    leader = federation.find_leader()
    follower = next(node_id for node_id in reversed(federation.national_ids) if node_id != leader)
    federation.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP, follower)
    federation.national_ids.remove(follower)
    exit_statuses, lines = [], []
    for command, number in (("republish", "2"), ("approve", "3")):
        with open(federation.work_directory / f"{command}.log", "w") as log:
            process = federation.processes[command] = subprocess.Popen(
                [federation.product / "bin/nareva", "model", command, federation.operator, number],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        # The measurement excludes the command's start-up time.
        require_condition(
            wait_until(lambda: "The latest version is" in federation.read_log(command), 180),
            f"{command} did not start",
        )
        first_number, start = federation.get_latest_number() + 1, time.monotonic()
        wait_until(lambda: process.poll() is not None, COMMAND_TIMEOUT_S)
        exit_statuses.append(process.poll())
        duration_s = time.monotonic() - start
        federation.kill_processes(command)
        origins = [
            federation.get_description(leader, each)["origin"]
            for each in range(first_number, federation.get_latest_number() + 1)
        ]
        log_message(federation.read_log(command))
        lines.append(
            f"{command}: exit status {exit_statuses[-1]} after {duration_s:.0f} s "
            f"and {origins.count('round')} further rounds"
        )
    return exit_statuses == [0, 0], "; ".join(lines)


run_on_federation(Federation, run_test, 900)
