"""O10: a revocation misses the key in use while an earlier roster that replaces that key is pending.

During one round, roster 2 gives a-site-8 a key from `enrol rekey`, and roster 3 revokes a-site-8. The site is still
training when `roster publish` confirms the revocation. In the control, roster 2 rekeys another site.
"""

import time

from operator_federation import build_toml
from rekey_federation import RekeyFederation

from harness.scenario import log_message, require_condition, require_within, run_on_federation

REVOKED_ID = "a-site-8"
TRAINING_DURATION = "28s"


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 10)], schedule='period = "0s"'))
    federation.update_policy(*federation.site_groups["sites"], training_duration=TRAINING_DURATION)
    federation.sign_roster("--replace", *federation.rekey_nodes("a-site-7" if is_control else REVOKED_ID))
    rekey_roster = federation.roster
    federation.sign_roster("--revoke", REVOKED_ID)
    federation.site_groups["sites"].remove(REVOKED_ID)
    federation.start_all_nodes()
    federation.start_processes(REVOKED_ID)
    previous = federation.require_version(1)

    def is_collecting():
        region = federation.get_status()["groups"][1]
        return region["round"] > previous["round"] and region["phase"] == "collecting"

    require_within(is_collecting, 30, "the next round is collecting")
    log_message(federation.run_checked("roster", "publish", federation.operator, rekey_roster))
    output = federation.run_checked("roster", "publish", federation.operator, federation.roster)
    confirmation_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    log_message(output)
    require_condition(f"The revocation of {REVOKED_ID} is in force." in output, "the revocation is not confirmed")
    releases = federation.read_ledger(REVOKED_ID)["releases"]
    require_condition(all(each["round"] <= previous["round"] for each in releases), "the site has already released")

    federation.require_version(previous["version"] + 1)
    version = federation.fetch_version(previous["version"] + 1)
    is_listed = any(each["site"] == REVOKED_ID for each in version["contributions"])
    later_releases = [
        (each["round"], each["recorded_at"], each["has_receipt"])
        for each in federation.read_ledger(REVOKED_ID)["releases"]
        if each["round"] > previous["round"]
    ]
    return not is_listed, (
        f"the revocation was confirmed at {confirmation_time}; later releases (round, time, receipt): {later_releases};"
        f" version {version['version']} has {version['site_count']} sites, and lists {REVOKED_ID}: {is_listed}"
    )


run_on_federation(RekeyFederation, run_test)
