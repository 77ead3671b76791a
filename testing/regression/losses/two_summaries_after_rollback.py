#!/usr/bin/env python3
"""P3: the national tier must not receive two sums of one region and round that differ by fewer than 8 sites.

North has 10 sites. One is paused, so north seals a list of 9. As soon as the national replica has accepted that
summary, it and north's replica are killed, and it returns to a disk from after the ninth receipt. All 10 sites
then reach the standby. --control keeps the current national disk.
"""

import re
import shutil
import signal
import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario

NATIONAL_ID, REPLICA_ID, SITE_TIMEOUT_S = "national-0", "north-replica-0", 16


def run_test(arguments, work_directory):
    schedule = f'period = "0s"\ndeadline = "120s"\ngrace = "10s"\nsite_timeout = "{SITE_TIMEOUT_S}s"\nmax_rounds = 1'
    toml = build_toml({"north": (1, 10), "south": (1, 8)}, schedule=schedule)
    federation = Federation(
        arguments.product, work_directory, toml.replace("min_sites = 8", "min_sites = 8\nfloor_fraction = 0.4")
    )
    north_ids = federation.site_groups["sites-north"]
    federation.site_groups |= {"sites-north": north_ids[:9], "paused-site": north_ids[9:]}
    federation.update_policy(north_ids[9], training_duration="5s")
    federation.update_policy(*federation.site_groups["sites-south"], training_duration="40s")
    federation.start_all_nodes()
    require_within(lambda: federation.find_events(REPLICA_ID, "round 1: spec has"), 120, "the spec", 0.02)
    federation.send_signal(signal.SIGSTOP, "paused-site")
    pause_time = time.monotonic()
    require_within(lambda: federation.read_log("sites-north").count("release delivered") == 9, 10, "9 receipts", 0.02)
    time.sleep(max(2, pause_time + SITE_TIMEOUT_S - 4 - time.monotonic()))
    federation.kill_processes("sites-north")
    federation.send_signal(signal.SIGSTOP, NATIONAL_ID)
    time.sleep(0.1)
    shutil.copytree(federation.get_data_directory(NATIONAL_ID), work_directory / "old")
    federation.send_signal(signal.SIGCONT, NATIONAL_ID)
    require_within(lambda: "round 1: accepted north" in federation.read_log(NATIONAL_ID), 60, "north's summary", 0.002)
    federation.kill_processes(NATIONAL_ID, REPLICA_ID, "paused-site")
    if not arguments.control:
        shutil.rmtree(federation.get_data_directory(NATIONAL_ID))
        (work_directory / "old").rename(federation.get_data_directory(NATIONAL_ID))
    federation.start_processes("sites-north", "paused-site", NATIONAL_ID)
    require_within(
        lambda: federation.find_outcome(1) or federation.find_events("national-*", "was behind"),
        140,
        "the end of round 1",
    )
    for _, message in federation.find_events("national-*", "(round 1:|continues without it|was behind)"):
        log_message(message)
    logs = federation.read_log(REPLICA_ID) + federation.read_log("south-replica-0")
    list_sizes = re.findall(rf"(?:{REPLICA_ID}|/north) - round 1: sealed with (\d+) sites", logs)
    summary_count = len(federation.find_events("national-*", "round 1: accepted north"))
    return (
        len(set(list_sizes)) == 1 or summary_count < 2,
        f"sizes of north's sealed lists: {list_sizes}; summaries of north that the national tier accepted: {summary_count}",
    )


run_scenario(run_test, 400)
