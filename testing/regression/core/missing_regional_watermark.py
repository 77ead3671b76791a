#!/usr/bin/env python3
"""C16, P8: a regional majority must restart by itself, also after the national group has recovered.

The national group loses its disks during a pause, and recovers. Later, one regional replica is down
and another restarts, with every regional disk intact. --control restarts the national group with its disks.
"""

import time

from disk_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario

DEADLINE_S = 15
# P8 allows 2 periods and the deadline. This adds `grace` and 30 s.
PROGRESS_TIMEOUT_S = DEADLINE_S + 5 + 30


def run_test(arguments, work_directory):
    toml = build_toml({"north": (3, 8)}, deadline=f"{DEADLINE_S}s", grace="5s")
    federation = Federation(arguments.product, work_directory, toml)
    federation.start_all_nodes()
    federation.require_version(1)
    federation.run_checked("pause", federation.directory)
    require_within(lambda: all(group["phase"] == "ended" for group in federation.get_status()["groups"]), 60, "idle")
    time.sleep(4)
    number = federation.get_latest_number()

    federation.kill_processes(*federation.national_ids)
    if not arguments.control:
        federation.delete_data(*federation.national_ids)
    federation.start_processes(*federation.national_ids)
    federation.require_version(number)
    time.sleep(10)
    log_message("after the recovery:", federation.describe_status().split("\n\n")[0])

    failed_id, restarted_id, _ = federation.list_replicas("north")
    federation.kill_processes(failed_id, restarted_id)
    federation.start_processes(restarted_id)
    federation.run_checked("resume", federation.directory)
    if federation.wait_for_version(number + 1, PROGRESS_TIMEOUT_S):
        return True, f"training continues without {failed_id}"
    log_message(federation.describe_status().split("\nkeyholder")[0])
    federation.start_processes(failed_id)
    resumed = federation.wait_for_version(number + 1, 90)
    return False, (
        f"2 of 3 regional replicas with intact disks saved no version for {PROGRESS_TIMEOUT_S} s; "
        f"training resumed after {failed_id} returned: {bool(resumed)}"
    )


run_scenario(run_test, 500)
