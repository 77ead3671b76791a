#!/usr/bin/env python3
"""O3, P8: the documented urgent revocation must leave the national group serving.

The script publishes the revocation of the national leader, and then restarts a follower. --control revokes a site in the same way.
"""

import json

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation, wait_until

TIMEOUT_S = 150


def check_revocation(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), national_replicas=3, period="8s"))
    federation.start_nodes()
    require_condition(federation.wait_for_versions(1, 240), "no version before the revocation")
    status = json.loads(federation.run_status("--json").stdout.splitlines()[-1])
    leader_id = status["groups"][0]["leader"]
    require_condition(leader_id, "no national leader")
    follower_id = next(node_id for node_id in federation.list_nodes("national-*") if node_id != leader_id)
    revoked_id = "north-site-8" if is_control else leader_id
    federation.change_roster("--revoke", revoked_id)
    federation.install_roster(follower_id)
    federation.stop_processes(follower_id)
    federation.start_process(follower_id)
    require_condition(
        wait_until(lambda: federation.read_log(follower_id).count("listening on") == 2, 120),
        f"{follower_id} did not restart",
    )
    if federation.wait_for_versions(2, TIMEOUT_S):
        return True, f"versions are served after the revocation of {revoked_id}"
    return False, (
        f"no version for {TIMEOUT_S} s after the revocation of {revoked_id};"
        f" latest readable: {federation.get_latest()['version'] >= 0};"
        f" {follower_id} waits at the fence: {'fence is waiting' in federation.read_log(follower_id)}"
    )


run_on_federation(Federation, check_revocation, 900)
