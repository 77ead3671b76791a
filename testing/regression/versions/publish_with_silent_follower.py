"""Runs model republish and model approve while one of three national replicas, a follower, is paused.

Usage: publish_with_silent_follower.py PRODUCT [--control]. The control kills the follower instead.
"""

import signal
import subprocess
import time

from cluster import build_toml, print_log, require_condition, run_scenario, wait_until

COMMAND_TIMEOUT_S = 90


def run_test(cluster, is_control):
    cluster.create_federation(build_toml(period='"5s"'))
    cluster.start_all_nodes()
    cluster.require_version(4)
    leader = cluster.find_leader()
    follower = next(node_id for node_id in reversed(cluster.nationals) if node_id != leader)
    cluster.send_signal(follower, signal.SIGKILL if is_control else signal.SIGSTOP)
    cluster.nationals.remove(follower)
    exit_statuses, lines = [], []
    for command, number in (("republish", "2"), ("approve", "3")):
        with open(cluster.work_directory / f"{command}.log", "w") as log:
            process = cluster.processes[command] = subprocess.Popen(
                [cluster.product / "bin/nareva", "model", command, cluster.operator, number],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        # The measurement excludes the command's start-up time.
        require_condition(
            wait_until(lambda: "The latest version is" in cluster.read_log(command), 180),
            f"{command} did not start",
        )
        first_number, start = cluster.get_latest_number() + 1, time.monotonic()
        wait_until(lambda: process.poll() is not None, COMMAND_TIMEOUT_S)
        exit_statuses.append(process.poll())
        duration_s = time.monotonic() - start
        cluster.kill_nodes(command)
        origins = [
            cluster.get_description(leader, each)["origin"]
            for each in range(first_number, cluster.get_latest_number() + 1)
        ]
        print_log(cluster.read_log(command))
        lines.append(
            f"{command}: exit status {exit_statuses[-1]} after {duration_s:.0f} s "
            f"and {origins.count('round')} further rounds"
        )
    return exit_statuses == [0, 0], "; ".join(lines)


run_scenario(run_test)
