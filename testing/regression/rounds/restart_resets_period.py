"""Kills and restarts the national leader at intervals shorter than the period. Usage: PRODUCT [--control]

Each kill waits until all 3 replicas are ready. --control kills a follower at the same times.
"""

import time

from cluster import Cluster
from harness.scenario import log_message, require_condition, run_on_federation, wait_until

PERIOD_S, DEADLINE_S, GRACE_S, RECOVERY_S, KILL_INTERVAL_S = 50, 20, 5, 30, 20
LIMIT_S = 2 * PERIOD_S + DEADLINE_S + GRACE_S + RECOVERY_S


def run_test(cluster, is_control):
    cluster.initialize(
        {"a": (1, 8)},
        f'period = "{PERIOD_S}s"\ndeadline = "{DEADLINE_S}s"\ngrace = "{GRACE_S}s"\nstart_paused = true',
        national_count=3,
    )
    cluster.start_nodes()
    replicas = cluster.list_replicas("national")
    require_condition(cluster.wait_for_events("a-site", "started in region", 120, 8), "the sites start")
    require_condition(
        wait_until(
            lambda: cluster.find_leader("a") and cluster.run_command("resume", cluster.root).returncode == 0,
            120,
        ),
        "resume",
    )
    require_condition(cluster.wait_for_events("national", r"round \d+: saved version 1", 100), "version 1")
    start_time, kill_count = time.time(), 0
    while time.time() - start_time < LIMIT_S + 60:
        require_condition(
            wait_until(lambda: all(node.is_ready() for node in replicas), 60),
            "all replicas are ready",
        )
        leader = cluster.find_leader("national")
        target = next(node for node in replicas if (node is leader) != is_control)
        log_message(f"restarting {target.name}; the leader is {leader.name}")
        target.kill()
        target.start()
        kill_count += 1
        if cluster.wait_for_events("national", r"round \d+: saved version 2", KILL_INTERVAL_S):
            break
    elapsed_s = time.time() - start_time
    opening_count = sum(event[0] > start_time for event in cluster.find_events("a-replica", r"round \d+: opened"))
    return (
        elapsed_s <= LIMIT_S,
        f"{opening_count} rounds opened in {elapsed_s:.0f} s with {kill_count} restarts; P8 allows {LIMIT_S} s",
    )


run_on_federation(Cluster, run_test, 600)
