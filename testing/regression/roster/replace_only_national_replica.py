#!/usr/bin/env python3
"""An emergency roster must replace the machine of a national group that has no leader.

The only national replica is lost with its keys and its disk, after a revocation. --control keeps it running.
"""

import shutil
import signal

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation


def check_replacement(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), period="5s"))
    federation.start_nodes()
    first_roster = federation.roster
    require_condition(federation.wait_for_versions(1, 240, site_count=9), "no version before the revocation")
    federation.change_roster("--revoke", "north-site-8")
    require_condition(federation.wait_for_versions(1, 120, site_count=8), "no version after the revocation")
    if not is_control:
        federation.stop_processes("national-0", signal_number=signal.SIGKILL)
        shutil.rmtree(federation.get_node_directory("national-0"))
        request = federation.request_enrolment("national-0", "national-0", "national", "--address", "127.0.0.1:9810")
        require_condition(federation.try_sign_roster("--replace", request, "--emergency").returncode == 0, "no roster")
        federation.install_roster("national-0")
        federation.start_process("national-0")
        result = federation.try_publish_roster()
        if result.returncode != 0:
            return False, f"roster publish exited with {result.returncode}: {result.stdout.splitlines()[-1]}"
    if not federation.wait_for_versions(2, 150, site_count=8):
        return False, "no version of the 8 unrevoked sites within 150 s"
    audit = federation.run_audit(roster=first_roster)
    return audit.returncode == 0, f"versions are served; the audit exited with {audit.returncode}"


run_on_federation(Federation, check_replacement)
