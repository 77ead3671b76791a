"""Two key holders restart in a round, one of the other five is 200 ms away, and a region then joins.

Usage: PRODUCT [--control]. --control shortens that round trip to 20 ms.
"""

import signal
import time

from link_delay import add_link_delay

from cluster import Cluster
from harness.scenario import log_message, require_condition, run_on_federation


def run_test(cluster, is_control):
    cluster.initialize(
        {"a": (1, 8), "b": (1, 8)},
        'period = "20s"\ndeadline = "80s"\ngrace = "10s"',
        privacy="min_sites = 12",
    )
    add_link_delay(cluster.nodes["national-0"], [cluster.nodes["keyholder-6"]], 20 if is_control else 200)
    cluster.start_nodes()
    events = require_condition(cluster.wait_for_events("national", r"round (\d+): saved version 2", 220), "version 2")
    round_number = int(events[0][2]) + 1
    # Region b stalls just before the opening, so that its sites are counted but have no spec yet.
    time.sleep(
        max(
            0,
            cluster.find_events("national", f"round {round_number - 1}: opened")[0][0] + 19.5 - time.time(),
        )
    )
    region = cluster.nodes["b-replica-0"]
    region.send_signal(signal.SIGSTOP)
    require_condition(
        cluster.wait_for_events("national", f"round {round_number}: spec has", 8),
        "the spec is issued",
    )
    region.kill()
    for index in (0, 1):
        holder = cluster.nodes[f"keyholder-{index}"]
        holder.kill()
        holder.start()
    require_condition(cluster.wait_for_events("keyholder", "listening", 40, 9), "both key holders are up again")
    time.sleep(3)
    region.start()
    require_condition(
        cluster.wait_for_events("b-replica", f"round {round_number}: opened", 40),
        "region b opens the round",
    )
    log_message(f"region b has opened round {round_number}")
    outcome = cluster.wait_for_outcome(round_number, 20)
    if not outcome:
        print(cluster.get_status_text())
        outcome = require_condition(cluster.wait_for_outcome(round_number, 100), "the round ends")
    return outcome.startswith(
        "saved"
    ), f"{len(cluster.list_paying_sites(round_number))} sites paid; round {round_number}: {outcome}"


run_on_federation(Cluster, run_test, 450)
