"""C19: restores the national group from an old backup, and then from a newer backup that has the lost files.

The control restores only from the newer backup.
"""

import json
import time

from operations import create_federation

from federation import describe_result
from harness.scenario import log_message, run_scenario, wait_until

NODE_ID = "national-0"


def restore_group(federation, backup_name, min_version):
    federation.stop_processes(NODE_ID)
    federation.delete_data(NODE_ID)
    federation.run_checked("restore", federation.get_node_directory(NODE_ID), federation.work_directory / backup_name)
    federation.start_processes(NODE_ID)
    federation.require_version(min_version)
    latest = json.loads(federation.fetch_path("latest")[1])
    log_message(
        f"after the restore from {backup_name}: latest {latest['version']}, origin {latest['origin']}, "
        f"model of {latest.get('republished_version')}, lost_versions {latest.get('lost_versions')}"
    )
    return latest


def run_test(arguments, work_directory):
    federation = create_federation(arguments.product, work_directory, period="0s", national_replicas=1)
    federation.start_all_nodes()
    federation.require_version(1)
    federation.run_checked("backup", federation.get_node_directory(NODE_ID), work_directory / "old")
    federation.require_version(34, 400)
    federation.run_checked("backup", federation.get_node_directory(NODE_ID), work_directory / "newer")
    log_message(f"the newer backup ends at or before version {federation.get_latest_number()}")
    federation.require_version(97, 600)
    version = federation.pause_training()
    time.sleep(4)
    if not arguments.control:
        version = restore_group(federation, "old", version)["version"]
        time.sleep(4)
    latest = restore_group(federation, "newer", version)
    lost_numbers = latest.get("lost_versions", []) if latest["version"] > version else []

    def list_served_numbers():
        return [number for number in lost_numbers if federation.fetch_path(f"{number}/weights")[0] == 200]

    wait_until(lambda: list_served_numbers() == lost_numbers, 60, 5)
    served_numbers = list_served_numbers()
    log_message(describe_result(federation.run_audit()))
    return not served_numbers, (
        f"the last restore recorded {len(lost_numbers)} versions as lost; the weights of "
        f"{len(served_numbers)} of them are served, although no node has returned since"
    )


run_scenario(run_test, 900)
