"""Every replica of a region has the same capped link to the national tier. Usage: PRODUCT [--control] [--rate=RATE]

--control gives the region one replica, with the same link, so that no leadership transfer is possible.
"""

import sys
import time

from cluster import Cluster
from harness.scenario import log_message, require_condition, run_on_federation


def run_test(cluster, is_control):
    rate = next((argument[7:] for argument in sys.argv if argument.startswith("--rate=")), "1mbit")
    cluster.initialize(
        {"a": (1 if is_control else 3, 8)},
        'period = "25s"\ndeadline = "120s"\ngrace = "30s"',
        national_count=3,
        model="dimension = 1000000",
    )
    cluster.start_nodes()
    round_number = 1 + int(
        require_condition(cluster.wait_for_events("national", r"round (\d+): saved version", 200), "a version")[0][2]
    )
    for node in cluster.list_replicas("a"):
        cluster.limit_uplink(node, rate, condition="tcp dport 7400-7408")
    start_time = time.time()
    outcome = require_condition(cluster.wait_for_outcome(round_number, 200), "the round ends")
    step_downs = [event for event in cluster.find_events("a-replica", "(stepping down.*)") if event[0] > start_time]
    for event in step_downs[:4]:
        log_message(f"after {event[0] - start_time:.0f} s: {event[1]} {event[2]}")
    lost_ids = cluster.list_receipt_holders(round_number) - cluster.list_included_sites(round_number)
    return not lost_ids and not step_downs, (
        f"{len(lost_ids)} receipts lost; {len(step_downs)} leadership transfers; "
        f"round {round_number} after {time.time() - start_time:.0f} s: {outcome}"
    )


run_on_federation(Cluster, run_test, 500)
