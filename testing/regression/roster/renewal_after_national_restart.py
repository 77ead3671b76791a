#!/usr/bin/env python3
"""O6, P8: a published renewal of expired regional certificates must take effect.

The region's certificate expires, the national replica restarts, and the renewal is published.
The renewal must take effect without a further command.
--control omits the restart. libfaketime only backdates 'enrol renew --days 1', to get a short lifetime.
"""

import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation, wait_until

REPLICA_ID = "north-replica-0"
LIFETIME_S = 150
DEADLINE_S = 40
TIMEOUT_S = 180


def check_renewal(federation, is_control):
    federation.initialize_nodes(build_toml(period="5s", deadline=f"{DEADLINE_S}s"), separate_rosters=False)
    expiry_time = time.time() + LIFETIME_S
    request = federation.renew_with_expiry(REPLICA_ID, expiry_time)
    require_condition(federation.try_sign_roster("--replace", request).returncode == 0, "roster sign failed")
    federation.install_roster(REPLICA_ID)
    federation.separate_roster_files()
    federation.start_nodes()
    require_condition(federation.wait_for_versions(1, expiry_time - time.time()), "no version before the expiry")
    request = federation.renew_keys(REPLICA_ID)
    require_condition(federation.try_sign_roster("--replace", request).returncode == 0, "roster sign failed")
    time.sleep(max(0, expiry_time + 10 - time.time()))
    if not is_control:
        federation.stop_processes("national-0")
        federation.start_process("national-0")
        require_condition(
            wait_until(lambda: federation.read_log("national-0").count("listening on") == 2, 60),
            "national-0 did not restart",
        )
    deadline = time.monotonic() + TIMEOUT_S
    result = federation.try_publish_roster()
    require_condition(result.returncode == 0, f"roster publish failed: {result.stdout}")
    log_message(f"roster publish exits with {result.returncode}: {result.stdout.splitlines()[-1]}")
    if federation.wait_for_versions(1, deadline - time.monotonic()):
        return True, f"a version was served {TIMEOUT_S - deadline + time.monotonic():.0f} s after the renewal"
    print(federation.run_status().stdout)
    return False, (
        f"{TIMEOUT_S} s after publish (deadline {DEADLINE_S} s), roster 3 is not in effect and no version is served"
    )


run_on_federation(Federation, check_renewal, 900)
