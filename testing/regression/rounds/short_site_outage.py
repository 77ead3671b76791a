"""Drops all packets of one training site for 1.9 s, after the other sites have delivered.

Usage: PRODUCT [--control] [--single-replica] [--rtt-ms=N]. --control shortens the outage to 1 s.
--rtt-ms adds that round trip time to the site's link, through a TUN device.
The kernel ends the outage (an nft set element with a timeout), so its length does not depend on the load.
"""

import sys
import time

from link_delay import add_link_delay

from cluster import Cluster, run_shell
from harness.scenario import log_message, require_condition, run_on_federation

SITE_ID, ROUND_COUNT = "a-site-9", 8


def run_test(cluster, is_control):
    replica_count = 1 if "--single-replica" in sys.argv else 3
    outage_ms = 1000 if is_control else 1900
    cluster.initialize({"a": (replica_count, 10)}, 'period = "14s"', separate_sites=[[SITE_ID]])
    cluster.set_training_duration(SITE_ID, "11s")
    run_shell(
        "nft 'add table inet outage; add set inet outage marks { type mark; flags timeout; };"
        "add chain inet outage output { type filter hook output priority 0; };"
        "add chain inet outage input { type filter hook input priority 0; };"
        f"add rule inet outage output meta skgid {cluster.nodes[SITE_ID].group_id} ct mark set 1;"
        "add rule inet outage input ct mark @marks drop'"
    )
    if rtt_ms := next((int(argument[9:]) for argument in sys.argv if argument.startswith("--rtt-ms=")), 0):
        add_link_delay(cluster.nodes[SITE_ID], cluster.list_replicas("a"), rtt_ms)
    cluster.start_nodes()
    events = require_condition(
        cluster.wait_for_events("national", r"round (\d+): saved version \d+ with 10 sites", 200),
        "a full round",
    )
    first_round = int(events[0][2]) + 1
    excluded_count = 0
    for round_number in range(first_round, first_round + ROUND_COUNT):
        require_condition(
            cluster.wait_for_events("a-replica", rf"round {round_number}: accepted \S+ \(9 so far", 40),
            "9 receipts",
        )
        run_shell(f"nft add element inet outage marks {{ 1 timeout {outage_ms}ms }}")
        start_time = time.time()
        outcome = require_condition(cluster.wait_for_outcome(round_number, 60), "the round ends")
        excluded_count += SITE_ID not in cluster.list_included_sites(round_number)
        seal_delay_s = cluster.find_events("a-replica", f"round {round_number}: sealed")[0][0] - start_time
        log_message(f"round {round_number}: {outcome}; sealed {seal_delay_s:.2f} s after the outage began")
    return (
        excluded_count == 0,
        f"an outage of {outage_ms} ms excluded the site from {excluded_count} of {ROUND_COUNT} rounds",
    )


run_on_federation(Cluster, run_test, 450)
