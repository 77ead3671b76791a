#!/usr/bin/env python3
"""B7: a region's failover must not lose the sites that are online.

North has 10 sites and south 8. After 9 of north's sites have a receipt, north's replica and one of those sites
are killed. The other 9 sites stay online and reach the standby. --control kills only the replica.
--replica-returns starts the replica again, with its disk, once the region has moved.
"""

import re
import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario

REPLICA_ID, OFFLINE_SITE_ID, SLOW_SITE_ID = "north-replica-0", "north-site-0", "north-site-9"


def count_receipts(federation, round_number):
    pattern = rf"north-site-\d+ - round {round_number}: release delivered"
    return sum(len(re.findall(pattern, federation.read_log(name))) for name in federation.site_groups)


def run_test(arguments, work_directory):
    schedule = 'period = "0s"\ndeadline = "35s"\ngrace = "10s"'
    toml = build_toml({"north": (1, 10), "south": (1, 8)}, schedule=schedule)
    federation = Federation(
        arguments.product, work_directory, toml.replace("min_sites = 8", "min_sites = 8\nfloor_fraction = 0.4")
    )
    federation.site_groups = {
        "offline-site": [OFFLINE_SITE_ID],
        "sites": [site_id for site_id in federation.site_ids if site_id != OFFLINE_SITE_ID],
    }
    federation.update_policy(*federation.site_ids, training_duration="2s")
    federation.update_policy(SLOW_SITE_ID, training_duration="8s")
    federation.start_all_nodes()
    round_number = federation.require_version(1)["round"] + 1
    require_within(lambda: count_receipts(federation, round_number) >= 9, 60, "9 receipts in north", 0.05)
    federation.kill_processes(REPLICA_ID, *([] if arguments.control else ["offline-site"]))
    start_time = time.monotonic()
    if arguments.replica_returns:
        require_within(lambda: federation.find_events("national-*", "north.*south"), 30, "the move of north")
        federation.start_processes(REPLICA_ID)
    outcome = require_within(lambda: federation.find_outcome(round_number), 90, f"the end of round {round_number}")
    log_message(f"after {time.monotonic() - start_time:.0f} s: {outcome}")
    for _, message in federation.find_events("national-*", rf"round {round_number}\b"):
        log_message(message)
    federation.wait_for_version(2, 20)
    version = federation.fetch_version(2)
    listed_count = version["site_count"] if version and version["round"] == round_number else 0
    paid_count = len(federation.list_paying_sites(round_number))
    return (
        listed_count >= paid_count - 1,
        f"round {round_number}: {paid_count} sites paid, and the version lists {listed_count}",
    )


run_scenario(run_test, 400, lambda parser: parser.add_argument("--replica-returns", action="store_true"))
