#!/usr/bin/env python3
"""P1, O4: a region must not delete its intact copy of a version's file after a transient read error.

The national group loses its disks. While it recovers, one file on the region's only replica returns EIO
until the replica has logged that error. The file's bytes never change. --control injects no error.
Requires gcc.
"""

import hashlib
import subprocess
import time
from pathlib import Path

from disk_federation import Federation, build_toml

from harness.scenario import log_message, require_condition, require_within, run_scenario, wait_until

REPLICA_ID = "north-replica-0"
FAILING_VERSION = 2


def run_test(arguments, work_directory):
    library = work_directory / "read_error.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("read_error.c")], check=True)
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 8)}, schedule="max_rounds = 6"))
    federation.environments[REPLICA_ID] = {"LD_PRELOAD": str(library)}
    federation.start_all_nodes()
    federation.require_version(6)
    expected = {number: federation.hash_version(number) for number in range(7)}
    content = federation.fetch_path(f"{FAILING_VERSION}/packed_aggregate")[1]
    name = f"{hashlib.sha256(content).hexdigest()}-{len(content)}"
    path = federation.get_data_directory(REPLICA_ID) / "payloads" / name
    require_condition(path.read_bytes() == content, f"{REPLICA_ID} lacks {name}")
    time.sleep(3)

    federation.kill_processes(*federation.national_ids)
    federation.delete_data(*federation.national_ids)
    if not arguments.control:
        path.chmod(0o1600)
    federation.start_processes(*federation.national_ids)
    if not arguments.control:
        require_within(lambda: "is unreadable" in federation.read_log(REPLICA_ID), 90, "the read error", 0.02)
        path.chmod(0o600)
        require_condition(path.read_bytes() == content, "the file is not intact after the read error")
        log_message("the read error has ended, and the region's copy is intact")

    latest = federation.require_version(6, 120)

    def list_lost_versions():
        return [number for number in expected if federation.hash_version(number) != expected[number]]

    # The leader retries lost versions 5 s after its recovery, and then at doubling intervals.
    wait_until(lambda: not list_lost_versions(), 40, 5)
    lost_numbers = list_lost_versions()
    copies = [str(copy.relative_to(federation.directory)) for copy in federation.directory.rglob(name)]
    log_message(federation.describe_status().split("\n\n")[0])
    return (
        not lost_numbers,
        (
            f"versions without their files: {lost_numbers}; latest is {latest['version']} of origin {latest['origin']}; "
            f"copies of the packed aggregate of version {FAILING_VERSION} on any disk: {copies}"
        ),
    )


run_scenario(run_test, 500)
