"""A region's servers hang just before the round of a second task opens, and its idle sites reach the standby too late.

main has the default period, and the task `second` one of 32 s. The replicas of `north` get SIGSTOP 0.5 s before an
opening. The region moves to a standby, so the round must list all sites. In the control, main has that period and
there is no second task. The fault is the same.
"""

import signal
import time

from federation import TaskFederation
from harness.scenario import log_message, require_condition, require_within, run_scenario

REGION_SIZES = {"north": 10, "south": 10, "west": 10}
PERIOD_S, TRIAL_COUNT = 32, 2


def check_site_counts(arguments, work_directory):
    schedule = f'period = "{PERIOD_S}s"' if arguments.control else ""
    federation = TaskFederation(
        arguments.product, work_directory, REGION_SIZES, "share = 0.5\nplanned_rounds = 10", schedule, replica_count=3
    )
    federation.join_tasks("second", 0.5)
    federation.start_all_nodes()
    number = 1
    if not arguments.control:
        federation.require_version(1)
        require_condition(federation.add_task("second", 0.5, 10, f"{PERIOD_S}s").returncode == 0, "task add failed")
        number = 2
    federation.require_log_lines(f"round {number}: opened", "national-0")
    first_opening, site_counts = federation.get_log_time(f"round {number}: opened", "national-0"), []

    def fetch_round_version():
        version = federation.fetch_record("latest")
        return version if version and version["round"] == number else None

    expected_count = sum(REGION_SIZES.values())
    for index in range(1, TRIAL_COUNT + 1):
        number += 1
        time.sleep(first_opening + index * PERIOD_S - 0.5 - time.time())
        federation.send_signal(signal.SIGSTOP, *federation.list_nodes("north-replica-*"))
        version = require_within(fetch_round_version, 60, f"the version of round {number}")
        federation.send_signal(signal.SIGCONT, *federation.list_nodes("north-replica-*"))
        site_counts.append(version["site_count"])
        omissions = federation.find_in_logs(f"round {number}: (left out .*)", "national-0")
        log_message(f"round {number} lists {site_counts[-1]} sites", *omissions)
        if site_counts[-1] < expected_count:
            standby_ids = federation.list_nodes("south-replica-*")
            log_message(*federation.find_in_logs(f".*north - round {number}: (?:opened|sealed).*", *standby_ids))
            log_message(*federation.find_in_logs(".*is served by group south.*", "sites")[-1:])
            break
    return min(site_counts) == expected_count, f"the rounds list {site_counts} sites, expected {expected_count}"


run_scenario(check_site_counts, 400)
