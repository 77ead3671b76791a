#!/usr/bin/env python3
"""X3: a revoked certificate must stay refused until --replace gives the member new keys.

Two rosters of version 2 are signed: a draft that changes nothing, and the published one that revokes a site.
Roster 3 is then signed --from the draft. --control signs it from the published roster.
"""

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation

REVOKED_ID = "north-site-8"


def check_revocation(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), period="5s"))
    federation.start_nodes()
    first_roster = federation.roster
    require_condition(federation.try_sign_roster("--settings", "federation.toml").returncode == 0, "no draft")
    draft_roster, federation.roster = federation.roster, first_roster
    require_condition(federation.wait_for_versions(1, 240, site_count=9), "no version before the revocation")
    federation.change_roster("--revoke", REVOKED_ID)
    require_condition(federation.wait_for_versions(2, 120, site_count=8), "no version after the revocation")
    if not is_control:
        federation.roster = draft_roster
    signing = federation.try_sign_roster("--settings", "federation.toml")
    log_message(signing.stdout.strip())
    publication = federation.try_publish_roster()
    log_message(publication.stdout.splitlines()[-1])
    if publication.returncode == 2 or not federation.wait_for_versions(1, 60, site_count=9):
        return True, f"{REVOKED_ID} stayed revoked"
    return (
        False,
        f"version {federation.get_latest()['version']} lists {REVOKED_ID}, under its revoked keys",
    )


run_on_federation(Federation, check_revocation)
