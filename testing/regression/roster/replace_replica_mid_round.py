#!/usr/bin/env python3
"""O3: the documented replacement of one regional replica must not refuse the round in progress.

The new machine keeps the old address, and the operator has the dashboard open.
--control does not start the new machine during the round.
"""

import re
import time

from federation import Federation, build_toml, map_parallel
from harness.scenario import require_condition, run_on_federation, send_request, wait_until

SLOW_SITE_ID = "north-site-8"
REPLICA_ID = "north-replica-2"


def check_replacement(federation, is_control):
    federation.initialize_nodes(
        build_toml(
            regions=(("north", 3, 9),),
            period="20m",
            deadline="15m",
            grace="3m",
            schedule="start_paused = true",
        )
    )
    # One slow hospital keeps the round open for 130 s after the other 8 have delivered.
    with open(federation.get_node_directory(SLOW_SITE_ID) / "policy.toml", "a") as policy:
        policy.write('training_duration = "130s"\n')
    federation.start_nodes(separate_site_ids=[SLOW_SITE_ID])
    require_condition(wait_until(lambda: federation.get_latest()["version"] == 0, 150), "version 0 is not served")
    address = re.search(r"""api_listen\s*=\s*["']([^"']+)""", federation.read_config(REPLICA_ID))[1]
    request = federation.request_enrolment(
        "new-replica", REPLICA_ID, "region", "--region", "north", "--address", address
    )
    require_condition(federation.try_sign_roster("--replace", request).returncode == 0, "roster sign failed")
    federation.stop_processes(REPLICA_ID)
    time.sleep(10)
    federation.run_checked("resume", federation.get_node_directory("operator"))
    require_condition(
        wait_until(lambda: federation.count_releases("north-site-0") == 1, 90),
        "no release in round 1",
    )
    require_condition(federation.try_publish_roster().returncode == 0, "roster publish failed")
    federation.install_roster("new-replica")
    if not is_control:
        federation.start_process("new-replica")
        require_condition(
            wait_until(lambda: "listening on" in federation.read_log("new-replica"), 60),
            "new-replica did not start",
        )
    require_condition(federation.get_latest()["version"] < 1, "round 1 ended before the replacement")
    refusal_pattern = re.compile(r"round 1\b.*refused.*")

    def poll_round_end():
        status = send_request(federation.get_port("national-0"), "/dashboard/state.json", 60)[0]
        require_condition(status == 200, f"the dashboard answered {status}")
        return federation.get_latest()["version"] == 1 or refusal_pattern.search(federation.read_log("national-0"))

    require_condition(wait_until(poll_round_end, 200), "round 1 did not end")
    latest = federation.get_latest()
    if latest["version"] == 1:
        return True, f"round 1 was saved with {latest['site_count']} sites"
    paid_count = sum(map_parallel(federation.count_releases, federation.list_nodes("*-site-*")))
    refusal = refusal_pattern.search(federation.read_log("national-0"))
    return (
        False,
        f"{paid_count} sites paid for round 1, and no version was saved: {refusal and refusal[0]}",
    )


run_on_federation(Federation, check_replacement, 900)
