"""Reads served versions through a region while a restored national group is still recovering.

Usage: region_reads_during_recovery.py PRODUCT [--control]. The control restarts the group with current disks.
Region r2 is down, so the recovery lasts 30 s.
"""

import collections
import re
import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation


def run_test(federation, is_control):
    federation.create_federation(build_toml(regions=(8, 1, 1)))
    federation.start_all_nodes()
    national, region = federation.national_ids[0], federation.regional_ids[0]
    node_directory, backup_directory = (
        federation.directory / "nodes" / national,
        federation.work_directory / "backup",
    )
    federation.require_version(2)
    backup_number = federation.pause_training()
    require_condition(
        federation.run_command("backup", node_directory, backup_directory).returncode == 0,
        "backup failed",
    )
    federation.run_command("resume", federation.operator)
    federation.require_version(backup_number + 6)
    latest = federation.pause_training()
    time.sleep(8)
    paths = [f"{number}{suffix}" for number in range(1, latest + 1) for suffix in ("", "/weights", "/manifest")]
    expected = {path: federation.send_request(national, path) for path in paths}
    require_condition(all(status == 200 for status, _ in expected.values()), "a read before the fault failed")

    federation.kill_processes(*federation.national_ids, federation.regional_ids[2])
    if not is_control:
        for node_id in federation.national_ids:
            federation.wipe_data(node_id)
        result = federation.run_command("restore", node_directory, backup_directory)
        require_condition(result.returncode == 0, f"restore failed: {result.stderr}")
    federation.start_processes(*federation.national_ids)
    federation.find_leader()
    wrong, statuses, command_results = {}, collections.Counter(), []
    deadline = time.monotonic() + 120
    while federation.get_latest_number([national]) < 0 and time.monotonic() < deadline:
        for path in paths:
            reply = federation.send_request(region, path)
            statuses[reply[0]] += 1
            if reply[0] not in (0, 503) and reply != expected[path] and path not in wrong:
                wrong[path] = reply[0]
                log_message(
                    path,
                    reply[0],
                    len(reply[1]),
                    "bytes, expected",
                    len(expected[path][1]),
                    reply[1][:90],
                )
        if not command_results:
            root_key = re.search("[0-9a-f]{64}", (federation.operator / "node.toml").read_text())[0]
            command_results = [
                federation.run_command(
                    "audit",
                    "--roster",
                    federation.directory / "roster",
                    "--root-key",
                    root_key,
                    "--state",
                    federation.work_directory / "audit.json",
                    "--url",
                    f"http://127.0.0.1:{federation.get_port(region)}",
                )
            ]
            log_message(
                "audit:",
                command_results[0].returncode,
                command_results[0].stdout,
                command_results[0].stderr,
            )
    federation.require_version(latest, 120)
    intact_count = sum(federation.send_request(region, path) == expected[path] for path in paths)
    counts = collections.Counter(wrong.values())
    return not wrong, (
        f"during the recovery {counts[404]} of {len(paths)} URLs answered 404 and {counts[200]} answered "
        f"200 with other bytes (all replies: {dict(statuses)}); afterwards {intact_count} are intact"
    )


run_on_federation(Federation, run_test, 900)
