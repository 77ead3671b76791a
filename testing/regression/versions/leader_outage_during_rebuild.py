"""Kills the national leader while an emptied replica and a lagging one fetch its files.

Usage: leader_outage_during_rebuild.py PRODUCT [--control]. The control does not kill it. Requires gcc.
Slow reads at the leader give this small history the transfer time of a large one. Once status shows the
other two as leader or follower, the first leader's disk is emptied, as recovery.md permits.
"""

import re
import subprocess
from pathlib import Path

from cluster import build_toml, print_log, require_condition, run_scenario, wait_until

VERSION_COUNT = 78  # A region keeps the newest 64.


def run_test(cluster, is_control):
    def get_applied_index(node_id):
        metrics = cluster.send_request(node_id, "/metrics", 3)[1].decode()
        match = re.search(r"^nareva_raft_applied_index\S* (\S+)", metrics, re.MULTILINE)
        return float(match[1]) if match else -1

    def list_unreadable_versions(node_id):
        return [number for number in range(latest + 1) if cluster.send_request(node_id, f"{number}/weights")[0] == 404]

    def require_ready(*node_ids):
        require_condition(
            wait_until(lambda: all(map(cluster.is_ready, node_ids)), 240),
            f"{node_ids} are not ready",
        )

    library = cluster.work_directory / "slow_reads.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_reads.c")],
        check=True,
    )
    cluster.create_federation(build_toml(schedule=f"max_rounds = {VERSION_COUNT}"), training_duration="100ms")
    cluster.environments = {
        node_id: {"LD_PRELOAD": str(library), "SLOW_READS_FLAG": f"{library}.{node_id}"}
        for node_id in cluster.nationals
    }
    cluster.start_all_nodes()
    cluster.require_version(2)
    lagging = min(set(cluster.nationals) - {cluster.find_leader()})
    cluster.kill_nodes(lagging)
    require_condition(
        wait_until(
            lambda: (cluster.get_description(cluster.regionals[0], "latest") or {}).get("round") == VERSION_COUNT,
            600,
            1,
        ),
        f"round {VERSION_COUNT} saved no version",
    )
    latest, leader = cluster.get_latest_number(), cluster.find_leader()
    emptied = next(node_id for node_id in cluster.nationals if node_id not in (leader, lagging))
    last_index = get_applied_index(leader)

    print_log(f"version {latest}: emptying {emptied}, starting {lagging}")
    flag = Path(f"{library}.{leader}")
    flag.touch()
    cluster.kill_nodes(emptied)
    cluster.wipe_data(emptied)
    cluster.start_nodes(emptied, lagging)
    require_condition(
        wait_until(lambda: min(map(get_applied_index, (emptied, lagging))) >= last_index, 180),
        "the log was not replicated",
    )
    if not is_control:
        cluster.kill_nodes(leader)
        print_log("killed", leader)
    flag.unlink()
    if not wait_until(lambda: cluster.is_ready(emptied) and cluster.is_ready(lagging), 120):
        print_log("the group waits for", leader)
        cluster.start_nodes(leader)
    require_ready(emptied, lagging)
    if leader not in cluster.processes:
        cluster.start_nodes(leader)
    require_ready(leader)
    print_log(cluster.run_command("status", cluster.operator).stdout.split("keyholder-0 ")[0])
    print_log("404 before the second disk is emptied:", list_unreadable_versions(emptied))

    cluster.kill_nodes(leader)
    cluster.wipe_data(leader)
    cluster.start_nodes(leader)
    require_ready(leader)
    lost = sorted(set.intersection(*(set(list_unreadable_versions(node_id)) for node_id in cluster.nationals)))
    description = wait_until(lambda: cluster.get_description(emptied, "latest"), 60)
    declared = description.get("lost_versions", [])
    return not lost and not declared, (
        f"latest is {description['origin']} and lists {len(declared)} lost versions; "
        f"{len(lost)} of {latest + 1} served versions answer 404 at every replica"
    )


run_scenario(run_test, 1500)
