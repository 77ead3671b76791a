"""Reads served versions through a region while a restored national group is still recovering.

Usage: region_reads_during_recovery.py PRODUCT [--control]. The control restarts the group with current disks.
Region r2 is down, so the recovery lasts 30 s.
"""

import collections
import re
import time

from cluster import build_toml, print_log, require_condition, run_scenario


def run_test(cluster, is_control):
    cluster.create_federation(build_toml(regions=(8, 1, 1)))
    cluster.start_all_nodes()
    national, region = cluster.nationals[0], cluster.regionals[0]
    node_directory, backup_directory = (
        cluster.directory / "nodes" / national,
        cluster.work_directory / "backup",
    )
    cluster.require_version(2)
    backup_number = cluster.pause_training()
    require_condition(
        cluster.run_command("backup", node_directory, backup_directory).returncode == 0,
        "backup failed",
    )
    cluster.run_command("resume", cluster.operator)
    cluster.require_version(backup_number + 6)
    latest = cluster.pause_training()
    time.sleep(8)
    paths = [f"{number}{suffix}" for number in range(1, latest + 1) for suffix in ("", "/weights", "/manifest")]
    expected = {path: cluster.send_request(national, path) for path in paths}
    require_condition(all(status == 200 for status, _ in expected.values()), "a read before the fault failed")

    cluster.kill_nodes(*cluster.nationals, cluster.regionals[2])
    if not is_control:
        for node_id in cluster.nationals:
            cluster.wipe_data(node_id)
        result = cluster.run_command("restore", node_directory, backup_directory)
        require_condition(result.returncode == 0, f"restore failed: {result.stderr}")
    cluster.start_nodes(*cluster.nationals)
    cluster.find_leader()
    wrong, statuses, command_results = {}, collections.Counter(), []
    deadline = time.monotonic() + 120
    while cluster.get_latest_number([national]) < 0 and time.monotonic() < deadline:
        for path in paths:
            reply = cluster.send_request(region, path)
            statuses[reply[0]] += 1
            if reply[0] not in (0, 503) and reply != expected[path] and path not in wrong:
                wrong[path] = reply[0]
                print_log(
                    path,
                    reply[0],
                    len(reply[1]),
                    "bytes, expected",
                    len(expected[path][1]),
                    reply[1][:90],
                )
        if not command_results:
            root_key = re.search("[0-9a-f]{64}", (cluster.operator / "node.toml").read_text())[0]
            command_results = [
                cluster.run_command(
                    "audit",
                    "--roster",
                    cluster.directory / "roster",
                    "--root-key",
                    root_key,
                    "--state",
                    cluster.work_directory / "audit.json",
                    "--url",
                    f"http://127.0.0.1:{cluster.get_http_port(region)}",
                )
            ]
            print_log(
                "audit:",
                command_results[0].returncode,
                command_results[0].stdout,
                command_results[0].stderr,
            )
    cluster.require_version(latest, 120)
    intact_count = sum(cluster.send_request(region, path) == expected[path] for path in paths)
    counts = collections.Counter(wrong.values())
    return not wrong, (
        f"during the recovery {counts[404]} of {len(paths)} URLs answered 404 and {counts[200]} answered "
        f"200 with other bytes (all replies: {dict(statuses)}); afterwards {intact_count} are intact"
    )


run_scenario(run_test)
