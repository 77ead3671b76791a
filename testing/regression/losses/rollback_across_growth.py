#!/usr/bin/env python3
"""P1, P8: old disks on the three original national replicas must not lose what the two added ones hold.

The national group grows from 3 to 5 and saves further versions. All five stop, the original three return to
disks from before the growth, and all five start. --control takes those disks from after the growth.
"""

import shutil
import signal
import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario

ADDED_IDS = ["national-3", "national-4"]


def copy_disks(federation):
    federation.send_signal(signal.SIGSTOP, *federation.national_ids)
    time.sleep(0.1)
    for node_id in federation.national_ids:
        shutil.copytree(federation.get_data_directory(node_id), federation.work_directory / f"{node_id}.old")
    federation.send_signal(signal.SIGCONT, *federation.national_ids)


def grow_group(federation):
    roster = federation.work_directory / "roster-2"
    for index, node_id in enumerate(ADDED_IDS):
        federation.run_checked(
            *("enrol", "request", federation.get_node_directory(node_id), "--id", node_id, "--role", "national"),
            *("--address", f"127.0.0.1:{7600 + 3 * index}", "--root-public-key", federation.root_public_key),
        )
    requests = [federation.get_node_directory(node_id) / f"{node_id}.request" for node_id in ADDED_IDS]
    signing_options = ("--root-key", federation.directory / "root.key", "--from", federation.roster, "-o", roster)
    federation.run_checked("roster", "sign", *signing_options, "--add", *requests)
    for node_id in ADDED_IDS:
        federation.run_checked("enrol", "install", federation.get_node_directory(node_id), roster)
    federation.start_processes(*ADDED_IDS)
    federation.run_checked("roster", "publish", federation.get_node_directory("operator"), roster)
    require_within(lambda: all(federation.get_latest_number(each, 3) > 0 for each in ADDED_IDS), 120, "the growth")


def run_test(arguments, work_directory):
    schedule = 'period = "4s"\ndeadline = "20s"\ngrace = "5s"'
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 8)}, 3, schedule))
    federation.start_all_nodes()
    federation.require_version(1)
    if not arguments.control:
        copy_disks(federation)
    grow_group(federation)
    federation.require_version(federation.get_latest_number() + 1)
    if arguments.control:
        copy_disks(federation)
    last_number = federation.require_version(federation.get_latest_number() + 2)["version"]
    expected = {number: federation.hash_version(number) for number in range(last_number + 1)}
    all_ids = [*federation.national_ids, *ADDED_IDS]
    federation.kill_processes(*all_ids)
    for node_id in federation.national_ids:
        shutil.rmtree(federation.get_data_directory(node_id))
        (work_directory / f"{node_id}.old").rename(federation.get_data_directory(node_id))
    federation.start_processes(*all_ids)
    first = federation.wait_for_version(0, 90)
    later = first and federation.wait_for_version(last_number + 3, 60)
    lost_numbers = [number for number in expected if first and federation.hash_version(number) != expected[number]]
    log_message(federation.describe_status()[:2500])
    for _, message in federation.find_events("national-*", "(continues without it|was behind|refused)")[-8:]:
        log_message(message)
    has_lost_entries = bool(federation.find_events("national-*", "continues without it"))
    return (
        bool(later) and first["version"] >= last_number and not lost_numbers and not has_lost_entries,
        (
            f"latest was {last_number}, and then {first and first['version']}; changed or lost versions: {lost_numbers}; "
            f"log entries lost: {has_lost_entries}; training continues: {bool(later)}"
        ),
    )


run_scenario(run_test, 600)
