"""One of 10 sites uploads without interruption at 384 kbit/s, far within the default deadline of 15 minutes.

Usage: PRODUCT [--control]. --control keeps the link and sets site_timeout, which replaces the default of 3.25 s.
"""

from cluster import Cluster
from harness.scenario import log_message, require_condition, run_on_federation

SLOW_SITE_ID = "a-site-9"


def run_test(cluster, is_control):
    cluster.initialize(
        {"a": (1, 10)},
        'period = "12s"' + ('\nsite_timeout = "30s"' if is_control else ""),
        model="dimension = 1000000",
        separate_sites=[[SLOW_SITE_ID]],
    )
    cluster.limit_uplink(cluster.nodes[SLOW_SITE_ID], "384kbit")
    for index in range(10):
        cluster.set_training_duration(f"a-site-{index}", "4s")
    cluster.start_nodes()
    first_round = int(
        require_condition(
            cluster.wait_for_events(SLOW_SITE_ID, r"round (\d+): spend recorded", 200),
            "the slow site pays",
        )[0][2]
    )
    paid_count = included_count = 0
    for round_number in range(first_round, first_round + 3):
        outcome = require_condition(cluster.wait_for_outcome(round_number, 150), f"round {round_number} ends")
        paid_count += SLOW_SITE_ID in cluster.list_paying_sites(round_number)
        included_count += SLOW_SITE_ID in cluster.list_included_sites(round_number)
        log_message(f"round {round_number}: {outcome}")
    print(*cluster.nodes[SLOW_SITE_ID].read_log().splitlines()[-6:], sep="\n")
    return (
        included_count == paid_count,
        f"{SLOW_SITE_ID} paid for {paid_count} rounds and is in {included_count}",
    )


run_on_federation(Cluster, run_test, 600)
