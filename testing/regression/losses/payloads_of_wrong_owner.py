#!/usr/bin/env python3
"""P1, C18: files that a replica may not read, as after a copy as another user, must not be deleted or declared lost.

One national replica and one region of one replica stop after version 6. The national replica is emptied, and the
region's files of versions get another owner. Both run for 30 s without the capability to read such files, and the
owner is then corrected. --control changes no owner. --case both keeps the national files, with the other owner too.
"""

import os
import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, run_scenario, wait_until

NATIONAL_ID, REPLICA_ID, LAST_NUMBER, OTHER_USER_ID = "national-0", "north-replica-0", 6, 12345
WITHOUT_FILE_CAPABILITIES = ("setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner")


def run_test(arguments, work_directory):
    schedule = f'period = "0s"\ndeadline = "40s"\ngrace = "10s"\nmax_rounds = {LAST_NUMBER}'
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 8)}, schedule=schedule))
    federation.start_all_nodes()
    federation.require_version(LAST_NUMBER)
    expected = {number: federation.hash_version(number) for number in range(LAST_NUMBER + 1)}
    time.sleep(3)
    federation.stop_processes(NATIONAL_ID, REPLICA_ID)
    if arguments.case == "region":
        federation.delete_data(NATIONAL_ID)
    version_hashes = {value for hashes in expected.values() for value in hashes.values()}
    files = [path for path in federation.directory.glob("nodes/*/data/payloads/*") if path.name[:64] in version_hashes]
    for path in [] if arguments.control else files:
        path.chmod(0o600)
        os.chown(path, OTHER_USER_ID, OTHER_USER_ID)
    federation.start_processes(NATIONAL_ID, REPLICA_ID, prefix=WITHOUT_FILE_CAPABILITIES)
    time.sleep(30)
    log_message(federation.describe_status().split("\n\n")[0])
    federation.stop_processes(NATIONAL_ID, REPLICA_ID)
    deleted_files = [path for path in files if not path.exists()]
    for node_id in (NATIONAL_ID, REPLICA_ID):
        counts = [sum(node_id in path.parts for path in paths) for paths in (deleted_files, files)]
        log_message(f"{node_id} deleted {counts[0]} of {counts[1]} files of versions")
    for path in set(files) - set(deleted_files):
        os.chown(path, os.getuid(), os.getgid())
    federation.start_processes(NATIONAL_ID, REPLICA_ID)
    latest = federation.require_version(LAST_NUMBER, 120)

    def list_lost_versions():
        return [number for number in expected if federation.hash_version(number) != expected[number]]

    wait_until(lambda: not list_lost_versions(), 12, 4)
    lost_numbers = list_lost_versions()
    return (
        not lost_numbers and latest["origin"] != "restored",
        (
            f"{len(deleted_files)} intact files were deleted; versions without their files: {lost_numbers}; "
            f"latest is {latest['version']} of origin {latest['origin']}"
        ),
    )


run_scenario(run_test, 500, lambda parser: parser.add_argument("--case", choices=("region", "both"), default="region"))
