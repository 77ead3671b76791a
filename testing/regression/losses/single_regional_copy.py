#!/usr/bin/env python3
"""P1: a served version's files survive the loss of the national disks and of one region's.

Three regions of 8 sites. South's replica is stopped, with its disk intact, while versions 2 to 6 are served.
The national replica and north's replica then lose their disks, and all servers start.
--control starts south before that loss, and waits until it has caught up.
"""

import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario, wait_until

LAST_NUMBER = 6


def run_test(arguments, work_directory):
    regions = dict.fromkeys(("north", "south", "west"), (1, 8))
    schedule = f'period = "3s"\ndeadline = "40s"\ngrace = "10s"\nmax_rounds = {LAST_NUMBER}'
    federation = Federation(arguments.product, work_directory, build_toml(regions, schedule=schedule))
    federation.site_groups = {"sites": federation.site_ids}
    federation.start_all_nodes()
    federation.require_version(1)
    federation.stop_processes("south-replica-0")
    federation.require_version(LAST_NUMBER)
    expected = {number: federation.hash_version(number) for number in range(LAST_NUMBER + 1)}

    def list_keeping_regions():
        def has_file(region_id, number):
            directory = federation.get_data_directory(f"{region_id}-replica-0") / "payloads"
            return any(directory.glob(f"{expected[number]['key_sum']}-*"))

        return {number: [each for each in regions if has_file(each, number)] for number in range(1, LAST_NUMBER + 1)}

    if arguments.control:
        federation.start_processes("south-replica-0")
        require_within(lambda: min(map(len, list_keeping_regions().values())) >= 2, 90, "the second copies")
    time.sleep(15)
    log_message("regions with each version's key sum, 15 s later:", list_keeping_regions())
    log_message(federation.describe_status().split("\n\n")[0])

    lost_ids = ["national-0", "north-replica-0"]
    federation.kill_processes(*lost_ids)
    federation.delete_data(*lost_ids)
    federation.start_processes(*lost_ids, *([] if arguments.control else ["south-replica-0"]))
    latest = federation.require_version(LAST_NUMBER, 120)

    def list_lost_versions():
        return [number for number in expected if federation.hash_version(number) != expected[number]]

    wait_until(lambda: not list_lost_versions(), 15, 3)
    lost_numbers = list_lost_versions()
    log_message(federation.describe_status().split("\n\n")[0])
    return (
        not lost_numbers,
        f"versions without their files: {lost_numbers}; latest is {latest['version']} of origin {latest['origin']}",
    )


run_scenario(run_test, 500)
