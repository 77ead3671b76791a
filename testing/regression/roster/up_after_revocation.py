#!/usr/bin/env python3
"""O2: the next 'up' must continue after a hospital has been revoked.

Roster 2 revokes one site, and is installed as enrolment.md advises. --control removes that site instead.
"""

import time

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation, wait_until


def check_restart(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), period="5s"), separate_rosters=False)
    federation.start_command("up", "up", federation.directory)
    require_condition(federation.wait_for_versions(1, 240), "no version before the revocation")
    federation.change_roster("--remove" if is_control else "--revoke", "north-site-8")
    require_condition(federation.wait_for_versions(1, 120, site_count=8), "no version after the revocation")
    federation.install_roster("national-0")
    federation.stop_processes("up")
    time.sleep(5)
    federation.start_command("up", "up", federation.directory)
    wait_until(
        lambda: federation.processes["up"].poll() is not None or federation.get_latest()["version"] > 0,
        240,
    )
    if federation.processes["up"].poll() is not None:
        return False, (
            f"up exited with {federation.processes['up'].returncode}: {federation.read_log('up').splitlines()[-1]}"
        )
    return federation.wait_for_versions(1, 120), "up started again"


run_on_federation(Federation, check_restart, 900)
