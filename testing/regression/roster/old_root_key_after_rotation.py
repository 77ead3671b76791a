#!/usr/bin/env python3
"""O7: whoever has seen a root key rotation must refuse a later roster under the old key.

Roster 2 rotates the root key and revokes a site. Every node stores it, and an audit verifies versions under it.
A roster 3 under the old key is then copied to the configured roster file, and the nodes restart.
--control omits the restart.
"""

import shutil

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation, send_request

REVOKED_ID = "north-site-8"


def check_rotation(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), period="5s"), separate_rosters=False)
    federation.start_nodes()
    first_roster = federation.roster
    for _ in range(2):
        require_condition(federation.try_sign_roster().returncode == 0, "roster sign failed")
    old_key_roster, federation.roster = federation.roster, first_roster
    federation.run_checked("roster", "keygen", "root-2.key")
    require_condition(federation.wait_for_versions(1, 240, site_count=9), "no version before the rotation")
    federation.change_roster("--new-root-key", "root-2.key", "--revoke", REVOKED_ID)
    require_condition(federation.wait_for_versions(2, 120, site_count=8), "no version after the rotation")
    require_condition(federation.run_audit(roster=first_roster).returncode == 0, "the first audit failed")

    shutil.copy(old_key_roster, federation.directory / "roster")
    if not is_control:
        federation.stop_processes(*federation.processes)
        federation.start_nodes()
    lists_revoked_site = federation.wait_for_versions(2, 40 if is_control else 180, site_count=9)
    status, served_roster, _ = send_request(federation.get_port("national-0"), "/v1/roster", 20)
    if status != 200:
        return True, "national-0 refused to start with the roster under the old key"
    if served_roster != old_key_roster.read_bytes():
        return True, "national-0 kept roster 2"
    audit = federation.run_audit(roster=first_roster)
    print(audit.stdout)
    return False, (
        f"the nodes use roster 3 under the old key; the revoked site is listed again: {lists_revoked_site};"
        f" the audit whose state had seen the rotation exited with {audit.returncode}"
    )


run_on_federation(Federation, check_rotation, 900)
