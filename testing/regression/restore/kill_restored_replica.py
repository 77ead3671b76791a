"""C19: kills the restored national replica while its emptied peers copy its files, and starts it again.

The control does not kill it.
"""

import json
import time

from operations import create_federation

from federation import describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

RESTORED_ID = "national-2"


def run_test(arguments, work_directory):
    federation = create_federation(arguments.product, work_directory, period="0s")
    national_ids = federation.national_ids
    federation.start_all_nodes()
    federation.require_version(68, 600)
    version = federation.pause_training()
    federation.stop_processes("sites")
    federation.run_checked("backup", federation.get_node_directory(RESTORED_ID), work_directory / "backup")
    federation.stop_processes(*national_ids)
    federation.delete_data(*national_ids)
    federation.run_checked("restore", federation.get_node_directory(RESTORED_ID), work_directory / "backup")
    federation.start_processes(*national_ids)
    if not arguments.control:
        require_condition(
            wait_until(
                lambda: all(any(federation.get_data_directory(each).glob("payloads/*")) for each in national_ids),
                120,
                0.005,
            ),
            "no peer copied a file",
        )
        federation.kill_processes(RESTORED_ID)
        time.sleep(arguments.delay)
        federation.start_processes(RESTORED_ID)
    federation.require_version(version)
    lost_numbers = json.loads(federation.fetch_path("latest")[1]).get("lost_versions", [])
    have_returned = wait_until(
        lambda: all(federation.fetch_path(f"{number}/weights")[0] == 200 for number in range(version + 1)),
        120,
        5,
    )
    log_message(describe_result(federation.run_audit()))
    return not lost_numbers and have_returned, (
        f"{len(lost_numbers)} of {version} versions are recorded as lost; "
        f"every version's weights are served: {have_returned}"
    )


run_scenario(
    run_test,
    900,
    lambda parser: parser.add_argument("--delay", type=float, default=5, help="seconds from the kill to the restart"),
)
