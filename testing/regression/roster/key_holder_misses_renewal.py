#!/usr/bin/env python3
"""O6, P8: key holders that were stopped during a renewal of the national keys must rejoin by themselves.

The renewal follows enrolment.md, including the deletion of the old keys. --control keeps the old keys.
"""

import time

from federation import Federation, build_toml, map_parallel
from harness.scenario import require_condition, run_on_federation

STOPPED_IDS = ["keyholder-0", "keyholder-1"]


def check_rejoin(federation, is_control):
    federation.initialize_nodes(build_toml(national_replicas=3, deadline="20s", grace="5s"))
    federation.start_nodes()
    require_condition(federation.wait_for_versions(timeout_s=180), "no version before the renewal")
    federation.stop_processes(*STOPPED_IDS)
    national_ids = federation.list_nodes("national-*")
    federation.change_roster("--replace", *map_parallel(federation.renew_keys, national_ids))
    require_condition(federation.wait_for_versions(3), "no version after the renewal")
    federation.install_roster(*national_ids)
    for node_id in [] if is_control else national_ids:
        (federation.get_node_directory(node_id) / "signing.key").unlink()
    for node_id in STOPPED_IDS:
        federation.start_process(node_id)
    time.sleep(20)
    # 6 of the 7 key holders now run, with valid certificates.
    federation.stop_processes("keyholder-6")
    if federation.wait_for_versions(timeout_s=150):
        return True, "versions are served with 6 running key holders"
    print(federation.run_status().stdout)
    return (
        False,
        f"no version for 150 s with 6 running key holders; {STOPPED_IDS} never got roster 2",
    )


run_on_federation(Federation, check_rejoin)
