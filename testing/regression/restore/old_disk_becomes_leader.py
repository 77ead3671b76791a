"""P1, P5: one national replica returns with a disk from before the group's rebuild, and then the leader is killed.

No command restores that disk. The control returns a disk that was copied directly after the rebuild.
Cases:
  no-outage  The only region keeps running.
  outage     The only region is down during the failover.
  reuse      Region south misses the later versions, and region north is down from the failover on.
By default the old log has a Raft snapshot. With --short-log it has none, and one follower is emptied afterwards.
"""

import hashlib
import json
import time

from operations import (
    copy_disk,
    create_federation,
    hash_records,
    install_old_disk,
    log_status,
    restart_leaders_until_elected,
    train_versions,
    wait_for_leader,
)

from federation import describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until


def copy_disks(federation):
    federation.stop_processes(*federation.national_ids)
    for node_id in federation.national_ids:
        copy_disk(federation, node_id)


def start_group(federation, version):
    federation.start_processes(*federation.national_ids)
    wait_for_leader(federation, "national-0")
    federation.require_version(version)


def get_term(federation):
    return max(each["term"] for each in federation.get_status()["groups"][0]["replicas"])


def count_files(federation, pattern):
    return [len(list(federation.get_data_directory(each).glob(pattern))) for each in federation.national_ids]


def list_stored_numbers(federation, hash_by_number):
    """Returns the version numbers whose file is on the disk of any node."""
    stored_hashes = {path.name[:64] for path in federation.directory.glob("nodes/*/data/**/*")}
    return {number for number, file_hash in hash_by_number.items() if file_hash in stored_hashes}


def run_test(arguments, work_directory):
    regions = ("north", "south") if arguments.case == "reuse" else ("north",)
    federation = create_federation(arguments.product, work_directory, period="0s", regions=regions)
    national_ids = federation.national_ids
    federation.start_all_nodes()
    federation.require_version(30)
    if not arguments.short_log:
        require_condition(
            wait_until(lambda: min(count_files(federation, "raft/*/sm/snapshot*.md5")), 600, 1),
            "no Raft snapshot within 600 s",
        )
    old_version = federation.pause_training()
    old_term = get_term(federation)
    log_status(federation, "before the rebuild")
    if not arguments.control:
        copy_disks(federation)
    for _ in range(4):  # A split vote would give the rebuilt group a higher term.
        if "national-0" in federation.processes:
            federation.stop_processes(*national_ids)
        federation.delete_data(*national_ids)
        start_group(federation, old_version)
        if get_term(federation) <= old_term:
            break
    if arguments.control:
        copy_disks(federation)
        start_group(federation, old_version)
    while get_term(federation) < old_term:
        leader_id = wait_for_leader(federation, "national-0")
        federation.stop_processes(leader_id)
        federation.start_processes(leader_id)
        wait_for_leader(federation, "national-0")
    if arguments.case == "reuse":
        federation.stop_processes("south-replica-0")
    served_version = train_versions(federation, arguments.version_count)
    records = hash_records(federation, served_version, "national-0")
    key_sum_hashes = {}
    for number in range(old_version + 1, served_version + 1):
        require_condition(federation.fetch_path(f"{number}/weights")[0] == 200, f"version {number} has no weights")
        key_sum_hashes[number] = hashlib.sha256(federation.fetch_path(f"{number}/key_sum")[1]).hexdigest()
    stored_numbers = list_stored_numbers(federation, key_sum_hashes)
    log_status(federation, f"served, with {count_files(federation, 'payloads/*')} files")

    leader_id = wait_for_leader(federation, "national-0")
    returned_id = next(each for each in reversed(national_ids) if each != leader_id)
    federation.stop_processes(returned_id)
    install_old_disk(federation, returned_id)
    federation.start_processes(returned_id)
    wait_for_leader(federation, returned_id, 30)
    if arguments.case != "no-outage":
        federation.stop_processes("north-replica-0")
    log_message(f"{returned_id} elected: {restart_leaders_until_elected(federation, returned_id)}")
    if arguments.short_log:
        federation.stop_processes(leader_id)
        federation.delete_data(leader_id)
        federation.start_processes(leader_id)
        wait_for_leader(federation, leader_id, 30)
    time.sleep(arguments.delay)
    latest_versions = [federation.get_latest_number(each, 5) for each in national_ids]
    log_status(federation, f"after the failover, with {count_files(federation, 'payloads/*')} files")

    if arguments.case != "no-outage":
        federation.start_processes(f"{regions[-1]}-replica-0")
    wait_until(
        lambda: (
            federation.run_command("resume", federation.directory)
            and federation.wait_for_version(
                old_version + 2 if arguments.case == "reuse" else served_version + 3, 15, leader_id
            )
        ),
        75,
    )
    log_status(federation, f"after resume, with {count_files(federation, 'payloads/*')} files")
    reused_numbers, lost_numbers = set(), []
    for number in range(old_version + 1, served_version + 1):
        for node_id in national_ids:
            status, body = federation.fetch_path(str(number), node_id, 1)
            if status == 200 and json.loads(body)["hash"][:12] != records[number]:
                reused_numbers.add(number)
        if all(federation.fetch_path(f"{number}/weights", each, 1)[0] == 404 for each in national_ids):
            lost_numbers.append(number)
    log_message(describe_result(federation.run_command("status", federation.directory)))
    log_message(
        f"key sums that were on a disk, and are now on none: "
        f"{sorted(stored_numbers - list_stored_numbers(federation, key_sum_hashes))}"
    )
    holds = not (reused_numbers or lost_numbers or any(0 <= each < served_version for each in latest_versions))
    return holds, (
        f"latest was {served_version}, and {latest_versions} after the failover; reused numbers: "
        f"{sorted(reused_numbers)}; {len(lost_numbers)} versions' weights answer 404 on every replica"
    )


def add_arguments(parser):
    parser.add_argument("--case", choices=["no-outage", "outage", "reuse"], default="outage")
    parser.add_argument("--short-log", action="store_true")
    parser.add_argument("--version-count", type=int, default=72, help="versions to train after the rebuild")
    parser.add_argument("--delay", type=int, default=5, help="seconds from the failover to the region's start")


run_scenario(run_test, 1500, add_arguments)
