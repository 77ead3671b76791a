#!/usr/bin/env python3
"""P1, P5: a key holder whose key directory is read-only must not start a second history after a loss of disks.

The key holders' node directories are mounted read-only, as a Kubernetes Secret is, so the operator starts the
federation with `reseed`. After version 3, the
national replica and the key holders lose their disks. --control leaves the directories writable.
--case all also empties the only region. --case region-down keeps its disk, but starts it 25 s later.
--case most has three regions: one region and two key holders keep their disks, and start 25 s later.
The sites keep their ledgers in all cases.
"""

import subprocess
import time

from loss_federation import Federation, build_toml

from harness.scenario import CLEANUP, log_message, require_within, run_scenario

REPLICA_ID = "north-replica-0"


def mount_read_only(federation, holder_id):
    directory = federation.get_node_directory(holder_id)
    data_directory = federation.get_data_directory(holder_id)
    data_directory.mkdir(mode=0o700, exist_ok=True)
    subprocess.run(["mount", "--bind", data_directory, data_directory], check=True)
    subprocess.run(["mount", "--rbind", directory, directory], check=True)
    subprocess.run(["mount", "-o", "remount,bind,ro", directory], check=True)
    for path in (data_directory, directory):
        CLEANUP.callback(subprocess.run, ["umount", "-l", path], capture_output=True)


def run_test(arguments, work_directory):
    schedule = 'period = "2s"\ndeadline = "20s"\ngrace = "5s"'
    regions = dict.fromkeys(("north", "south", "west") if arguments.case == "most" else ("north",), (1, 8))
    federation = Federation(arguments.product, work_directory, build_toml(regions, schedule=schedule))
    federation.site_groups = {"sites": federation.site_ids}
    if not arguments.control:
        for holder_id in federation.holder_ids:
            mount_read_only(federation, holder_id)
    federation.start_all_nodes()
    if not arguments.control:
        require_within(lambda: "nareva reseed" in federation.describe_status(), 90, "status names the start command")
        result = federation.run_command("reseed", federation.directory, "--root-key", federation.directory / "root.key")
        log_message("the first start by command:", result.stdout, result.stderr)
    last_number = federation.require_version(3)["version"]
    served = {number: federation.hash_version(number)["record"] for number in range(last_number + 1)}
    marker_count = len(list(federation.directory.glob("nodes/*/first-start")))
    log_message(f"served versions 0 to {last_number}; {marker_count} first-start files remain")
    log_message("mentions of the marker in the logs:", federation.find_events("*", "first.start"))

    delayed_ids = {"all": [], "region-down": [REPLICA_ID], "most": [REPLICA_ID, *federation.holder_ids[5:]]}[
        arguments.case
    ]
    lost_ids = [node_id for node_id in federation.list_servers() if node_id not in delayed_ids]
    federation.kill_processes(*lost_ids, *delayed_ids)
    federation.delete_data(*lost_ids)
    federation.start_processes(*lost_ids)
    latest_numbers, reused_numbers = [], set()
    start_time = time.monotonic()
    while time.monotonic() - start_time < 60 and not reused_numbers:
        if delayed_ids and time.monotonic() - start_time > 25:
            federation.start_processes(*delayed_ids)
            delayed_ids = []
        if (number := federation.get_latest_number(timeout_s=3)) >= 0:
            if number not in latest_numbers:
                latest_numbers.append(number)
                log_message(f"latest is {number}")
            record_hash = federation.hash_version(number)["record"]
            if isinstance(record_hash, str) and served.get(number, record_hash) != record_hash:
                reused_numbers.add(number)
        time.sleep(0.3)
    log_message(federation.describe_status()[:1500])
    return (
        not reused_numbers and all(number >= last_number for number in latest_numbers),
        (
            f"latest was {last_number}, and after the loss {latest_numbers}; "
            f"numbers with another record: {sorted(reused_numbers)}"
        ),
    )


run_scenario(
    run_test, 400, lambda parser: parser.add_argument("--case", choices=("all", "region-down", "most"), default="all")
)
