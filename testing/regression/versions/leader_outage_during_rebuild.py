"""Kills the national leader while an emptied replica and a lagging one fetch its files.

Usage: leader_outage_during_rebuild.py PRODUCT [--control]. The control does not kill it. Requires gcc.
Slow reads at the leader give this small history the transfer time of a large one. Once status shows the
other two as leader or follower, the first leader's disk is emptied, as recovery.md permits.
"""

import re
import subprocess
from pathlib import Path

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation, wait_until

VERSION_COUNT = 78  # A region keeps the newest 64.


def run_test(federation, is_control):
    def get_applied_index(node_id):
        metrics = federation.send_request(node_id, "/metrics", 3)[1].decode()
        match = re.search(r"^nareva_raft_applied_index\S* (\S+)", metrics, re.MULTILINE)
        return float(match[1]) if match else -1

    def list_unreadable_versions(node_id):
        return [
            number for number in range(latest + 1) if federation.send_request(node_id, f"{number}/weights")[0] == 404
        ]

    def require_ready(*node_ids):
        require_condition(
            wait_until(lambda: all(map(federation.is_ready, node_ids)), 240),
            f"{node_ids} are not ready",
        )

    library = federation.work_directory / "slow_reads.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_reads.c")],
        check=True,
    )
    federation.create_federation(build_toml(schedule=f"max_rounds = {VERSION_COUNT}"), training_duration="100ms")
    federation.environments = {
        node_id: {"LD_PRELOAD": str(library), "SLOW_READS_FLAG": f"{library}.{node_id}"}
        for node_id in federation.national_ids
    }
    federation.start_all_nodes()
    federation.require_version(2)
    lagging = min(set(federation.national_ids) - {federation.find_leader()})
    federation.kill_processes(lagging)
    require_condition(
        wait_until(
            lambda: (
                (federation.get_description(federation.regional_ids[0], "latest") or {}).get("round") == VERSION_COUNT
            ),
            600,
            1,
        ),
        f"round {VERSION_COUNT} saved no version",
    )
    latest, leader = federation.get_latest_number(), federation.find_leader()
    emptied = next(node_id for node_id in federation.national_ids if node_id not in (leader, lagging))
    last_index = get_applied_index(leader)

    log_message(f"version {latest}: emptying {emptied}, starting {lagging}")
    flag = Path(f"{library}.{leader}")
    flag.touch()
    federation.kill_processes(emptied)
    federation.wipe_data(emptied)
    federation.start_processes(emptied, lagging)
    require_condition(
        wait_until(lambda: min(map(get_applied_index, (emptied, lagging))) >= last_index, 180),
        "the log was not replicated",
    )
    if not is_control:
        federation.kill_processes(leader)
        log_message("killed", leader)
    flag.unlink()
    if not wait_until(lambda: federation.is_ready(emptied) and federation.is_ready(lagging), 120):
        log_message("the group waits for", leader)
        federation.start_processes(leader)
    require_ready(emptied, lagging)
    if leader not in federation.processes:
        federation.start_processes(leader)
    require_ready(leader)
    log_message(federation.run_command("status", federation.operator).stdout.split("keyholder-0 ")[0])
    log_message("404 before the second disk is emptied:", list_unreadable_versions(emptied))

    federation.kill_processes(leader)
    federation.wipe_data(leader)
    federation.start_processes(leader)
    require_ready(leader)
    lost = sorted(set.intersection(*(set(list_unreadable_versions(node_id)) for node_id in federation.national_ids)))
    description = wait_until(lambda: federation.get_description(emptied, "latest"), 60)
    declared = description.get("lost_versions", [])
    return not lost and not declared, (
        f"latest is {description['origin']} and lists {len(declared)} lost versions; "
        f"{len(lost)} of {latest + 1} served versions answer 404 at every replica"
    )


run_on_federation(Federation, run_test, 1500)
