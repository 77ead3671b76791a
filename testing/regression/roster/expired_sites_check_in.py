#!/usr/bin/env python3
"""X3: a site whose certificate has expired must be refused on its open connection too.

The certificates of 5 of 13 sites expire while training is paused, and a round opens 60 s later.
--control restarts those 5 sites at their expiry, which closes their connections.
"""

import json
import re
import time

from federation import Federation, build_toml, map_parallel
from harness.scenario import require_condition, run_on_federation, wait_until

LIFETIME_S = 210
EXPIRING_IDS = [f"north-site-{index}" for index in range(8, 13)]
VALID_IDS = [f"north-site-{index}" for index in range(8)]


def check_expiry(federation, is_control):
    federation.initialize_nodes(
        build_toml(
            regions=(("north", 1, 13),),
            period="20m",
            deadline="15m",
            schedule="start_paused = true",
        ),
        separate_rosters=False,
    )
    expiry_time = time.time() + LIFETIME_S
    requests = map_parallel(lambda site_id: federation.renew_with_expiry(site_id, expiry_time), EXPIRING_IDS)
    require_condition(federation.try_sign_roster("--replace", *requests).returncode == 0, "roster sign failed")
    federation.install_roster(EXPIRING_IDS[0])
    federation.separate_roster_files()
    for node_id in federation.list_nodes("keyholder-*") + ["national-0", "north-replica-0"]:
        federation.start_process(node_id)
    federation.start_process(*VALID_IDS)
    federation.start_process(*EXPIRING_IDS)

    def count_connected_sites():
        status = json.loads(federation.run_status("--json").stdout.splitlines()[-1])
        return status["groups"][1]["connected_children"]

    require_condition(
        wait_until(
            lambda: federation.get_latest()["version"] == 0 and count_connected_sites() == 13,
            expiry_time - time.time(),
        ),
        "13 sites did not connect before the expiry",
    )
    time.sleep(max(0, expiry_time + 1 - time.time()))
    if is_control:
        federation.stop_processes(EXPIRING_IDS[0])
        federation.start_process(*EXPIRING_IDS)
    time.sleep(60)
    connected_count = count_connected_sites()
    federation.run_checked("resume", federation.get_node_directory("operator"))
    outcome_pattern = re.compile(r"round 1\b.*(refused|saved).*")
    require_condition(
        wait_until(lambda: outcome_pattern.search(federation.read_log("national-0")), 180),
        "round 1 did not end",
    )
    paid_count = sum(map_parallel(federation.count_releases, VALID_IDS))
    outcome = outcome_pattern.search(federation.read_log("national-0"))
    return (
        connected_count == 8 and outcome[1] == "saved",
        f"{connected_count} sites connected 60 s after 5 of 13 expired; {paid_count} valid sites paid; {outcome[0]}",
    )


run_on_federation(Federation, check_expiry)
