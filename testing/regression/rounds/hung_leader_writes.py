"""write() and fsync() block on a regional leader's disk while 10 sites upload. Usage: PRODUCT [--control] [--follower]

--control blocks only fsync(), as the hang_disk fault of `nareva bench` does.
--follower applies the fault to the follower that receives the payloads instead.
"""

import sys
import time

from cluster import HANG_FSYNCS, HANG_WRITES, Cluster
from harness.scenario import log_message, require_condition, run_on_federation, wait_until


def count_partial_uploads(node):
    return len(list(node.data_directory.glob("uploads/[0-9a-f]*")))


def run_test(cluster, is_control):
    cluster.initialize(
        {"a": (3, 10)},
        'period = "15s"\ndeadline = "60s"\ngrace = "15s"',
        model="dimension = 1000000",
        uses_disk_faults=True,
    )
    cluster.limit_uplink(cluster.nodes["a-site-0"], "12mbit", 100)
    cluster.start_nodes()
    round_number = 1 + int(
        require_condition(cluster.wait_for_events("national", r"round (\d+): saved version", 200), "a version")[0][2]
    )
    require_condition(
        cluster.wait_for_events("a-site", f"round {round_number}: spend recorded", 60, 5),
        "5 sites pay",
    )
    leader = cluster.find_leader("a")
    is_follower = "--follower" in sys.argv
    candidates = [node for node in cluster.list_replicas("a") if (node is not leader) == is_follower]
    target = require_condition(
        wait_until(lambda: [node for node in candidates if count_partial_uploads(node) >= 5], 20, 0.01),
        "5 uploads are in progress",
    )[0]
    target.set_disk_fault(HANG_FSYNCS if is_control else HANG_WRITES)
    start_time = time.time()
    log_message(f"the disk of {target.name} hangs in round {round_number}; the leader is {leader.name}")
    outcome = cluster.wait_for_outcome(round_number, 30)
    if not outcome:
        print(cluster.get_status_text())
        outcome = cluster.wait_for_outcome(round_number, 70)
    elapsed_s = time.time() - start_time
    step_down_count = leader.read_log().count("stepping down")
    return len(cluster.list_included_sites(round_number)) >= 8, (
        f"after {elapsed_s:.0f} s: leader replaced: {cluster.find_leader('a') is not leader}; "
        f"{step_down_count} 'stepping down' lines; round {round_number}: {outcome}"
    )


run_on_federation(Cluster, run_test, 450)
