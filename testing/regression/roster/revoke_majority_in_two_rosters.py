#!/usr/bin/env python3
"""O4: sign and publish must refuse a roster in which half of a group or more is revoked.

Roster 2 revokes national-1, and roster 3 national-2. --control revokes both in one roster.
"""

import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation


def check_revocations(federation, is_control):
    federation.initialize_nodes(build_toml(national_replicas=3, period="8s"))
    federation.start_nodes()
    require_condition(federation.wait_for_versions(1, 240), "no version before the revocations")
    if not is_control:
        federation.change_roster("--revoke", "national-1")
        require_condition(federation.wait_for_versions(2, 120), "no version after the first revocation")
    result = federation.try_sign_roster("--revoke", "national-2", *(["national-1"] if is_control else []))
    if result.returncode == 0:
        result = federation.try_publish_roster()
    if result.returncode == 2:
        return True, f"refused: {result.stdout.splitlines()[-1]}"
    log_message(result.stdout.splitlines()[-1])
    time.sleep(20)
    is_served = federation.wait_for_versions(1, 60)
    requests = [
        federation.request_enrolment(
            f"new-{index}",
            f"national-{index}",
            "national",
            "--address",
            f"127.0.0.1:{8000 + 10 * index}",
        )
        for index in (1, 2)
    ]
    repair = federation.try_sign_roster("--replace", *requests)
    log_message(f"--replace of both revoked replicas: {repair.stdout.splitlines()[-1]}")
    return False, (
        f"a roster with 2 of 3 national replicas revoked was accepted; new version served: {is_served};"
        f" latest readable: {federation.get_latest()['version'] >= 0};"
        f" replacing both exits with {repair.returncode}"
    )


run_on_federation(Federation, check_revocations, 900)
