"""Writes to a leader's log file (its stderr) block. Usage: PRODUCT [--control] [--national] [--with-data]

--with-data also blocks writes to the data directory. --control blocks only those.
"""

import sys
import time

from cluster import HANG_WRITES, Cluster
from harness.scenario import log_message, require_condition, run_on_federation, wait_until


def run_test(cluster, is_control):
    group_id = "national" if "--national" in sys.argv else "a"
    cluster.initialize(
        {"a": (3 if group_id == "a" else 1, 8)},
        'period = "8s"\ndeadline = "20s"\ngrace = "5s"',
        national_count=1 if group_id == "a" else 3,
        uses_disk_faults=True,
    )
    for node in cluster.list_replicas(group_id):
        if "--with-data" in sys.argv:
            node.data_directory.mkdir(exist_ok=True)
            node.log_path.rename(node.data_directory / "node.log")
            node.log_path.symlink_to(node.data_directory / "node.log")
        elif not is_control:
            node.fault_path = node.log_path
    cluster.start_nodes()
    require_condition(cluster.wait_for_events("national", r"round \d+: saved version 2", 200), "version 2")
    time.sleep(1)
    leader = cluster.find_leader(group_id)
    leader.set_disk_fault(HANG_WRITES)
    log_message(f"writes of {leader.name} under {leader.fault_path.name} block")
    start_time = time.time()
    has_progress = wait_until(lambda: (cluster.get_version("latest") or {}).get("version", 0) >= 4, 110, 1)
    elapsed_s = time.time() - start_time
    if not has_progress:
        print(
            cluster.get_status_text(),
            f"{leader.name} answers /readyz with 200: {leader.is_ready()}",
        )
    return bool(has_progress), (
        f"version 4 served: {bool(has_progress)} after {elapsed_s:.0f} s; "
        f"leader replaced: {cluster.find_leader(group_id) is not leader}"
    )


run_on_federation(Cluster, run_test, 400)
