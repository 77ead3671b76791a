#!/usr/bin/env python3
"""Usage: run_cases.py PRODUCT_DIRECTORY NEW_WORK_DIRECTORY CASE...

Runs the cases in order on one federation, in a new network namespace. Needs root, nft and Python 3.11.
Measurements are the lines with RESULT. The exit status is no verdict.
"""

import signal
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from federation import DEADLINE_S, GRACE_S, REGIONS, Federation, Node, fetch_text
from harness.scenario import enter_namespaces, wait_until

STALL_TIMEOUT_S = DEADLINE_S + GRACE_S + 5


def wait_for_log_text(nodes, text):
    return wait_until(lambda: any(text in node.log_file.read_text(errors="replace") for node in nodes), 60)


def wait_for_first_receipt(federation, region):
    round_number = federation.wait_for_next_spec()
    replicas = federation.sort_leader_first(region)
    wait_for_log_text(replicas, f"round {round_number}: accepted")
    return round_number, replicas


def kill_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.stop()


def restart_nodes(nodes, *options):
    kill_nodes(nodes)
    for node in nodes:
        node.start(*options)


def print_status(federation):
    federation.run_command("status", federation.root)


def drop_sites(federation):
    """One site in each region (10%) dies after paying. One of them stays offline for two more rounds."""
    round_number = federation.wait_for_next_spec()

    def kill_after_spend(node):
        wait_for_log_text([node], f"round {round_number}: spend recorded")
        node.stop()

    sites = [federation.nodes[f"{region}-site-0"] for region in REGIONS]
    list(ThreadPoolExecutor(len(sites)).map(kill_after_spend, sites))
    federation.measure_recovery(round_number, "10% dropouts")
    for node in sites[1:]:
        node.start()
    federation.measure_recovery(federation.wait_for_next_spec(), "one site offline, first round")
    federation.measure_recovery(federation.wait_for_next_spec(), "one site offline, second round")


def crash_three_key_holders(federation):
    """Three key holders crash after the first receipt, and restart at once."""
    round_number, _ = wait_for_first_receipt(federation, "a")
    restart_nodes(federation.key_holders[:3])
    federation.measure_recovery(round_number, "3 key holders restarted")


def restart_key_holders_in_turn(federation):
    """All 7 key holders get SIGTERM in turn, each once the previous one is ready, while the round awaits one dead site."""
    round_number = federation.wait_for_next_spec()
    time.sleep(8)
    federation.nodes["a-site-0"].stop()
    wait_for_log_text(federation.groups["national"], f"round {round_number}: accepted")
    for node in federation.key_holders:
        node.stop(signal.SIGTERM)
        node.start()
        federation.print_event(f"{node.name} restarted, ready: {wait_until(node.is_ready, 15)}")
    federation.start_all_nodes()
    federation.measure_recovery(round_number, "rolling restart finished")


def restart_replicas_in_turn(federation):
    """The replicas of region a and the national ones get SIGTERM in turn, leader first, from the first receipt on."""
    round_number, regional_replicas = wait_for_first_receipt(federation, "a")

    def restart_in_turn(replicas):
        for node in replicas:
            node.stop(signal.SIGTERM)
            node.start()
            federation.print_event(f"{node.name} restarted, ready: {wait_until(node.is_ready, 30)}")

    list(ThreadPoolExecutor(2).map(restart_in_turn, [regional_replicas, federation.sort_leader_first("national")]))
    federation.measure_recovery(round_number, "rolling restart finished")


def kill_region(federation):
    """All replicas of region d die after its first receipt. They return after one more round."""
    round_number, replicas = wait_for_first_receipt(federation, "d")
    kill_nodes(replicas)
    federation.measure_recovery(round_number, "region d dead")
    federation.measure_recovery(round_number + 1, "region d still dead")
    federation.run_command("model", "get", federation.root / "nodes" / "d-site-0", "-o", "model.safetensors")
    print_status(federation)
    federation.start_all_nodes()
    federation.measure_recovery(federation.wait_for_next_spec(), "region d returned")
    is_home = wait_for_log_text(replicas, f"round {round_number + 2}: accepted")
    federation.print_event(f"RESULT region d serves its sites again: {bool(is_home)}")


def crash_regional_replica_during_maintenance(federation):
    """One follower of region c is stopped cleanly. The other crashes in mid-round, and restarts with its disk."""
    _, crashed, stopped = federation.sort_leader_first("c")
    stopped.stop(signal.SIGTERM)
    round_number, _ = wait_for_first_receipt(federation, "c")
    restart_nodes([crashed])
    federation.measure_recovery(round_number, "region c: one stopped, one restarted")
    federation.print_event(f"RESULT region c has a leader: {any(node.is_leader() for node in federation.groups['c'])}")
    print_status(federation)
    stopped.start()
    federation.measure_recovery(round_number + 1, "stopped replica started")


def crash_national_replica_during_maintenance(federation):
    """One national follower is stopped cleanly. The other crashes in mid-round, and restarts with its disk."""
    _, crashed, stopped = federation.sort_leader_first("national")
    stopped.stop(signal.SIGTERM)
    round_number, _ = wait_for_first_receipt(federation, "a")
    restart_nodes([crashed])
    measure_national_stall(federation, round_number, [crashed])


def kill_national_group(federation):
    """All national replicas are killed in mid-round, and two restart with their disks."""
    round_number, _ = wait_for_first_receipt(federation, "a")
    kill_nodes(federation.groups["national"])
    restart_nodes(federation.groups["national"][:2])
    measure_national_stall(federation, round_number, federation.groups["national"][:2])


def roll_back_regional_replica_during_maintenance(federation):
    """One follower of region c is stopped cleanly. The leader crashes in mid-round, and restarts with the previous round's disk."""
    roll_back_during_maintenance(federation, "c")


def roll_back_national_replica_during_maintenance(federation):
    """The same in the national group."""
    roll_back_during_maintenance(federation, "national")


def roll_back_during_maintenance(federation, group):
    crashed, _, stopped = federation.sort_leader_first(group)
    crashed.save_disk()
    federation.wait_for_version(federation.wait_for_next_spec(), STALL_TIMEOUT_S)
    stopped.stop(signal.SIGTERM)
    round_number, _ = wait_for_first_receipt(federation, "c")
    crashed.roll_back_disk()
    crashed.start()
    federation.measure_recovery(round_number, f"group {group}: one stopped, one rolled back", STALL_TIMEOUT_S)


def roll_back_national_majority(federation):
    """All national replicas are killed in mid-round. Two restart with the previous round's disks, and the third 30 s later."""
    *rolled_back, intact = federation.groups["national"]
    for node in rolled_back:
        node.save_disk()
    federation.wait_for_version(federation.wait_for_next_spec(), STALL_TIMEOUT_S)
    round_number, _ = wait_for_first_receipt(federation, "a")
    kill_nodes(federation.groups["national"])
    for node in rolled_back:
        node.roll_back_disk()
        node.start()
    body = wait_until(lambda: "".join(fetch_text(node.http_port, "/v1/models/latest") for node in rolled_back), 30)
    federation.print_event(f"RESULT 2 rolled-back replicas answer: {body or 'nothing for 30 s'}")
    intact.start()
    federation.measure_recovery(round_number, "intact replica started", STALL_TIMEOUT_S)


def measure_national_stall(federation, round_number, restarted_nodes):
    """Prints the time from the restart until a restarted replica serves the latest version, and the round's result."""
    start_time = time.time()
    is_serving = wait_until(lambda: fetch_text(restarted_nodes[-1].http_port, "/v1/models/latest"), STALL_TIMEOUT_S)
    federation.print_event(f"RESULT serving: {bool(is_serving)}, {time.time() - start_time:.1f} s after the restart")
    federation.measure_recovery(round_number, "2 of 3 national replicas run with intact disks", STALL_TIMEOUT_S)
    print_status(federation)
    federation.run_command("model", "get", federation.root / "nodes" / "a-site-1", "-o", "model.safetensors")


def kill_regional_group_and_replace_machine(federation):
    """All replicas of region b are killed between rounds, and two restart. The third is replaced by a machine with a new address."""
    replicas = federation.groups["b"]
    kill_nodes(replicas)
    restart_nodes(replicas[:2])
    round_number = federation.wait_for_next_spec()
    federation.measure_recovery(round_number, "2 of 3 replicas of region b run")
    federation.print_event(f"RESULT region b has a leader: {any(node.is_leader() for node in replicas)}")
    replace_machine(federation, "b", 9800, "--role", "region", "--region", "b")
    federation.measure_recovery(round_number + 1, "replacement started")


def kill_national_group_and_replace_machine(federation):
    """All national replicas are killed between rounds, and two restart. The third is replaced by a machine with a new address."""
    replicas, round_number = federation.groups["national"], max(federation.versions) + 1
    kill_nodes(replicas)
    restart_nodes(replicas[:2])
    replace_machine(federation, "national", 9810, "--role", "national")
    federation.measure_recovery(round_number, "replacement started", 90)


def replace_machine(federation, group, port, *role_options):
    start_time, replicas = time.time(), federation.groups[group]
    node_id = replicas[2].name
    directory = federation.work_directory / f"{node_id}-new"
    federation.run_command(
        "enrol",
        "request",
        directory,
        "--id",
        node_id,
        *role_options,
        "--address",
        f"127.0.0.1:{port}",
        "--root-public-key",
        federation.root_public_key,
    )
    previous_file = federation.roster_file
    federation.sign_roster("--replace", directory / f"{node_id}.request")
    if federation.run_command("roster", "publish", federation.root, federation.roster_file):
        federation.roster_file = previous_file
        federation.sign_roster("--replace", directory / f"{node_id}.request", "--emergency")
        federation.run_command("roster", "publish", federation.root, federation.roster_file)
    federation.run_command("enrol", "install", directory, federation.roster_file)
    replicas[2] = Node(federation, directory.name, "aggregator", [directory])
    replicas[2].start()
    is_ready = wait_until(lambda: time.sleep(0.3) or all(node.is_ready() for node in replicas), 60)
    federation.print_event(
        f"RESULT group {group} ready: {is_ready}, {time.time() - start_time:.1f} s after the first command"
    )
    if not is_ready:
        print_status(federation)


def partition_half_of_regions(federation):
    """Regions c and d lose the national tier 2 s after the spec."""
    round_number = federation.wait_for_next_spec()
    time.sleep(2)
    federation.partition_groups(federation.groups["national"], federation.groups["c"] + federation.groups["d"])
    version = federation.measure_recovery(round_number, "2 of 4 regions partitioned", STALL_TIMEOUT_S + 25)
    print_status(federation)
    federation.partition_groups([], [])
    if not version:
        federation.measure_recovery(round_number, "partition removed")


def main():
    enter_namespaces()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cases = [globals()[name] for name in sys.argv[3:]]
    federation = Federation(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
    try:
        federation.start_all_nodes()
        federation.measure_recovery(1, "start")
        for run_case in cases:
            federation.print_event(f"CASE {run_case.__name__}: {run_case.__doc__}")
            try:
                run_case(federation)
            except Exception:
                traceback.print_exc()
            federation.start_all_nodes()
            wait_until(
                lambda: (
                    time.sleep(0.3) or all(node.is_ready() for group in federation.groups.values() for node in group)
                ),
                60,
            )
            federation.wait_for_version(federation.find_national_events("opened")[-1][1], 60)
        federation.print_rounds(1)
        federation.run_command(
            "audit",
            "--roster",
            federation.root / "roster",
            "--root-key",
            federation.root_public_key,
            "--url",
            f"http://127.0.0.1:{federation.groups['national'][0].http_port}",
        )
    finally:
        kill_nodes(list(federation.nodes.values()))


if __name__ == "__main__":
    main()
