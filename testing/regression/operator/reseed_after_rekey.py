"""O3, O4, O14: after an emergency roster rekeys the lost national replicas, `reseed` never finishes.

The national group and all key holders lose their disks. Both regions keep theirs, and run throughout. The emergency
roster rekeys the national replicas; in the control it rekeys one site. If nothing is served, the script runs the
`waive` that `status` names, and reports the versions afterwards.
"""

import re

from operator_federation import build_toml, describe_result
from rekey_federation import RekeyFederation

from harness.scenario import log_message, require_within, run_on_federation

RECOVERY_TIMEOUT_S = 45


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8), ("b", 1, 8)]))
    federation.start_all_nodes()
    federation.require_version(3)
    federation.pause_training()
    expected = federation.fetch_version()
    log_message("audit:", describe_result(federation.run_audit(), 60))
    lost_ids = [*federation.national_ids, *federation.list_nodes("keyholder-*")]
    federation.kill_processes(*lost_ids)
    federation.delete_data(*lost_ids)
    rekeyed_ids = ["a-site-0"] if is_control else federation.national_ids
    federation.sign_roster("--emergency", "--replace", *federation.rekey_nodes(*rekeyed_ids))
    federation.install_roster(*lost_ids)
    federation.start_processes(*lost_ids)
    log_message(federation.run_checked("roster", "publish", federation.operator, federation.roster, "--timeout", "60"))
    require_within(lambda: re.search("reseed|waive", str(federation.list_problems())), 90, "advice in status", 1)
    log_message("problems before reseed:", federation.list_problems())
    federation.log_command("reseed", federation.operator, "--root-key", federation.root_key)
    if latest := federation.wait_for_version(0, RECOVERY_TIMEOUT_S):
        is_kept = (federation.fetch_version(expected["version"]) or {}).get("hash") == expected["hash"]
        return is_kept, f"latest was {expected['version']}, and is {latest['version']}"

    log_message("problems:", federation.list_problems())
    federation.log_command("waive", federation.operator, "a", "b", "--accept-data-loss")
    latest = federation.require_version(0, 60)
    log_message("audit:", describe_result(federation.run_audit(), 300))
    return False, (
        f"nothing was served for {RECOVERY_TIMEOUT_S} s after reseed; latest was {expected['version']},"
        f" and is {latest['version']} after waive"
    )


run_on_federation(RekeyFederation, run_test)
