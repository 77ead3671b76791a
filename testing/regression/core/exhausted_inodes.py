#!/usr/bin/env python3
"""C14, P9: while the national disks are full, no site may keep paying.

Between two rounds, the file systems of the national replicas run out of inodes, so creating a file
fails with ENOSPC. --control exhausts their blocks instead.
"""

import sqlite3
import time

from disk_federation import Federation, build_toml

from harness.scenario import log_message, require_within, run_scenario, wait_until

SITE_ID = "north-site-0"
OBSERVATION_S = 75
# P9 allows 2 wasted releases before a trial upload, and P8 slows the rounds after 3.
MAX_WASTED_COUNT = 3


def count_releases(federation):
    connection = sqlite3.connect(f"file:{federation.get_data_directory(SITE_ID) / 'ledger.db'}?mode=ro", uri=True)
    try:
        return connection.execute("SELECT COUNT(*) FROM releases").fetchone()[0]
    finally:
        connection.close()


def run_test(arguments, work_directory):
    toml = build_toml({"north": (1, 8)}, deadline="5s", grace="1s")
    federation = Federation(arguments.product, work_directory, toml)
    federation.create_disks(federation.national_ids, size_mib=96)
    federation.start_all_nodes()
    federation.require_version(3)
    federation.run_checked("pause", federation.directory)
    require_within(lambda: all(group["phase"] == "ended" for group in federation.get_status()["groups"]), 60, "idle")
    time.sleep(3)
    first_version, first_count = federation.get_latest_number(), count_releases(federation)
    for disk in federation.disks.values():
        disk.fill_space() if arguments.control else disk.exhaust_inodes()
    time.sleep(7)  # The leader checks its group's disks every 5 s.
    log_message("before the resume:", federation.describe_status().split("\n\n")[0])
    federation.run_checked("resume", federation.directory)

    def count_wasted_releases():
        release_count = count_releases(federation) - first_count
        return release_count - (max(federation.get_latest_number(timeout_s=5), first_version) - first_version)

    wait_until(lambda: count_wasted_releases() > 2 * MAX_WASTED_COUNT, OBSERVATION_S, 1)
    wasted_count = count_wasted_releases()
    log_message(federation.describe_status().split("\nSITE")[0])
    return (
        wasted_count <= MAX_WASTED_COUNT,
        f"{SITE_ID} paid for {wasted_count} rounds without a version while the national disks were full",
    )


run_scenario(run_test, 500)
