"""B1, B5, O3: `reseed` starts again at version 0 although a running region has every record.

The national group, the key holders and two of three regions lose their disks. Every server is started before
`reseed`. In the control, only one region loses its disk.
"""

import time

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, require_within, run_on_federation

REGION_IDS = ["a", "b", "c"]


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [(each, 1, 8) for each in REGION_IDS]))
    federation.start_all_nodes()
    federation.require_version(5)
    federation.pause_training()
    expected = federation.fetch_version()
    log_message("audit:", describe_result(federation.run_audit(), 60))
    lost_ids = [*federation.national_ids, *federation.list_nodes("keyholder-*"), "a-replica-0"]
    lost_ids += [] if is_control else ["b-replica-0"]
    federation.kill_processes(*lost_ids)
    federation.delete_data(*lost_ids)
    federation.start_processes(*lost_ids)
    require_within(lambda: any("reseed" in str(each) for each in federation.get_status()["problems"]), 90, "advice", 1)
    time.sleep(10)
    status = federation.get_status()
    log_message("leaders:", [each["leader"] for each in status["groups"]], "problems:", federation.list_problems())

    result = federation.run_command("reseed", federation.operator, "--root-key", federation.root_key)
    log_message("reseed:", describe_result(result))
    first = federation.require_version(0, 60)
    log_message("first latest:", first["version"])
    time.sleep(20)
    actual = federation.fetch_version(expected["version"]) or {}
    log_message("problems:", federation.get_status()["problems"])
    log_message("audit:", describe_result(federation.run_audit(), 300))
    return first["version"] >= expected["version"] and actual.get("hash") == expected["hash"], (
        f"latest was {expected['version']}, and then {first['version']}; the hash of version {expected['version']}"
        f" was {expected['hash'][:12]}, and is {actual.get('hash', 'absent')[:12]}"
    )


run_on_federation(Federation, run_test)
