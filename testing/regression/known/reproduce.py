#!/usr/bin/env python3
"""Reproduces known faults. Usage: reproduce.py PRODUCT_DIRECTORY SCENARIO [--control]

Exits with 0 if the promise holds, 1 if it is broken, and 2 if the harness failed.
Each check_* function is a scenario, and returns (is_broken, summary).
"""

import argparse
import hashlib
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
from typing import NamedTuple

from federation import Federation, ThrottlingProxy, build_config
from harness.scenario import HarnessError, log_message, require_within, run_scenario, wait_until

TIMEOUT_S = 900
NATIONAL_IDS = ["national-0", "national-1", "national-2"]
LOW_FLOOR = "planned_rounds = 200\nmin_sites = 8\nfloor_fraction = 0.3"
DEFAULT_DIMENSION = 4_000_000


def describe_version(version):
    return f"{version['version']} ({version['origin']}, hash {version['hash'][:8]})"


def describe_result(command: str, result: subprocess.CompletedProcess[str]) -> str:
    return f"{command} exits with {result.returncode}: {(result.stdout + result.stderr).strip()[-400:]!r}"


def compare_served_version(federation, served, absent_id):
    """Compares the restored national group with `served`. Starts `absent_id` afterwards if it is stopped."""
    first = federation.require_version(0)
    log_message(f"first latest after the restore: {describe_version(first)}")
    federation.wait_for_version(served["version"], 60)
    current = federation.fetch_version(served["version"])
    if absent_id not in federation.processes:
        federation.start_processes(absent_id)
        time.sleep(30)
        regional = federation.fetch_version(served["version"], absent_id)
        log_message(f"30 s after its start, {absent_id} serves {regional and describe_version(regional)}")
        latest = federation.require_version(0)
        log_message(f"latest {latest['version']} lists {sorted({c['region'] for c in latest['contributions']})}")
        log_message(federation.describe_status())
        log_message(federation.describe_audit())
    is_reused = bool(current) and current["hash"] != served["hash"]
    return first["version"] < served["version"] or is_reused, (
        f"served {describe_version(served)}; then latest was {describe_version(first)}; "
        f"the number now names {current and describe_version(current)}"
    )


def check_number_reuse(federation, options):
    """Item 2. The national group and region a are restored, b is down, and c lags. Control: b is up."""
    federation.create_nodes(build_config({r: (1, 8) for r in "abc"}, 3, privacy=LOW_FLOOR, schedule='period = "20s"'))
    federation.start_federation()
    federation.require_version(1)
    time.sleep(1)
    federation.kill_processes("c-replica-0")
    federation.back_up_nodes("national-0", "a-replica-0")
    served = federation.require_version(federation.require_version(1)["version"] + 1)
    time.sleep(options.delay or 0)
    federation.kill_processes(*NATIONAL_IDS, "a-replica-0", "b-replica-0")
    federation.delete_data(*NATIONAL_IDS, "a-replica-0")
    federation.restore_nodes("national-0", "a-replica-0")
    federation.start_processes(*NATIONAL_IDS, "a-replica-0", "c-replica-0", *["b-replica-0"] * options.control)
    log_message("restored national-0 and a-replica-0")
    if not options.control and not federation.wait_for_version(0, 90):
        log_message("latest is unavailable without region b")
        federation.start_processes("b-replica-0")
    return compare_served_version(federation, served, "b-replica-0")


def check_number_reuse_waive(federation, options):
    """Item 2. The national group is restored, and the only witness is waived. Control: it is started instead."""
    federation.create_nodes(build_config({r: (1, 8) for r in "ab"}, 3, privacy=LOW_FLOOR, schedule='period = "20s"'))
    federation.start_federation()
    federation.require_version(1)
    time.sleep(1)
    federation.kill_processes("b-replica-0")
    federation.back_up_nodes("national-0")
    served = federation.require_version(federation.require_version(1)["version"] + 1)
    time.sleep(options.delay or 0)
    federation.kill_processes(*NATIONAL_IDS, "a-replica-0")
    federation.delete_data(*NATIONAL_IDS)
    federation.restore_nodes("national-0")
    federation.start_processes(*NATIONAL_IDS, "b-replica-0")
    require_within(lambda: federation.get_status()["recovery_progress"], 90, "a recovery in progress", 2)
    time.sleep(5)
    if not options.control:
        result = federation.run_command("waive", federation.directory, "a")
        log_message(f"waive exits with {result.returncode}: {result.stdout.strip()}")
    if options.control or result.returncode:
        federation.start_processes("a-replica-0")
    return compare_served_version(federation, served, "a-replica-0")


def start_large_federation(federation, period):
    federation.uses_optimizing_compiler = True
    federation.create_nodes(
        build_config(
            {"a": (1, 8)},
            1,
            DEFAULT_DIMENSION,
            privacy="planned_rounds = 2160",
            schedule=f'period = "{period}"',
        )
    )
    federation.start_federation()


def check_lost_files(federation, options):
    """Item 1. The national disk is lost --delay seconds after a version is served. Control: 12 s after."""
    start_large_federation(federation, "30s")
    federation.require_version(1)
    federation.back_up_nodes("national-0")
    served = federation.require_version(federation.require_version(1)["version"] + 1)
    delay_s = 12 if options.control else options.delay or 0.5
    time.sleep(delay_s)
    federation.kill_processes("national-0")
    federation.delete_data("national-0")
    federation.restore_nodes("national-0")
    federation.start_processes("national-0")
    latest = federation.require_version(served["version"])
    status, _ = federation.fetch_path(f"{served['version']}/weights")
    return status != 200, (
        f"disk lost {delay_s} s after version {served['version']} was served: its weights answer "
        f"{status}; latest is {describe_version(latest)}"
    )


def check_lost_old_files(federation, options):
    """Item 1. Logs each version's copy delay, then restores a backup that is 19 versions old. Control: 4 old."""
    start_large_federation(federation, options.period or "14s")
    federation.require_version(1)
    federation.back_up_nodes("national-0")
    first_number = federation.require_version(1)["version"] + 1
    last_number = first_number + (3 if options.control else 18)
    national_payloads = federation.get_data_directory("national-0") / "payloads"
    regional_payloads = federation.get_data_directory("a-replica-0") / "payloads"
    pending_copies, seen_numbers = {}, set(range(first_number))

    def record_copy_delays():
        latest = federation.fetch_version()
        if latest and latest["version"] not in seen_numbers:
            number, now = latest["version"], time.monotonic()
            seen_numbers.add(number)
            record = federation.fetch_path(f"{number}/record")[1]
            hashes = {path.name[:64] for path in national_payloads.iterdir() if bytes.fromhex(path.name[:64]) in record}
            pending_copies[number, "input files"] = (
                now,
                hashes - {latest["artifacts"].get("roster", {}).get("sha256")},
            )
            pending_copies[number, "weights"] = now, {latest["artifacts"]["weights"]["sha256"]}
        stored_hashes = {path.name[:64] for path in regional_payloads.iterdir()}
        for key, (served_time, hashes) in list(pending_copies.items()):
            if hashes <= stored_hashes:
                log_message(f"version {key[0]}: {key[1]} at the region after {time.monotonic() - served_time:.1f} s")
                del pending_copies[key]
        return max(seen_numbers) >= last_number

    require_within(record_copy_delays, 500, f"version {last_number}")
    federation.run_checked("pause", federation.directory)
    wait_until(lambda: record_copy_delays() and False, 25)
    log_message(f"never copied: {sorted(pending_copies)}")
    federation.kill_processes("national-0")
    federation.delete_data("national-0")
    federation.restore_nodes("national-0")
    federation.start_processes("national-0")
    latest = federation.require_version(max(seen_numbers))
    statuses = {number: federation.fetch_path(f"{number}/weights")[0] for number in sorted(seen_numbers)}
    lost = {number: status for number, status in statuses.items() if status != 200}
    return bool(lost), (
        f"backup at version {first_number - 1}, disk lost after version {max(seen_numbers)} and 25 s "
        f"of pause: failed weights reads {lost}; latest is {describe_version(latest)}"
    )


def run_spend_scenario(federation, is_mid_round, keeps_mark, restarts_key_holders):
    """Restores a-site-0 and both tiers from before round 2's release, and adds up what the site released."""
    site_id = "a-site-0"
    federation.create_nodes(
        build_config(
            {"a": (1, 9)},
            privacy="planned_rounds = 3\nmin_sites = 8",
            schedule=f'period = "{10 if is_mid_round else 22}s"',
        )
    )
    federation.update_policy(*federation.list_nodes("a-site-[1-8]"), epsilon=30.0, planned_rounds=20)
    if is_mid_round:
        federation.update_policy(*federation.list_nodes("a-site-*"), training_duration="10s")
    federation.start_federation(restored_site=[site_id])
    federation.require_version(1)
    if is_mid_round:
        federation.wait_for_log("a-replica-0", "round 2: spec")
    node_ids = ["national-0", "a-replica-0", site_id]
    federation.snapshot_disks(["national-0", "a-replica-0", "restored_site"], node_ids)
    if "round 2: spend" in federation.read_log("restored_site") or (
        not is_mid_round and "round 2" in federation.read_log("national-0")
    ):
        raise HarnessError("the backups finished too late")
    federation.require_version(2)
    federation.kill_processes("national-0", "a-replica-0", "restored_site")
    releases = federation.read_ledger(site_id)["releases"]
    mark_path = federation.get_data_directory(site_id) / "spend.hwm"
    mark = mark_path.read_bytes()
    federation.roll_back_disks(*node_ids)
    if keeps_mark:
        mark_path.write_bytes(mark)
    if restarts_key_holders:
        key_holder_ids = federation.list_nodes("keyholder-[0-4]")
        federation.kill_processes(*key_holder_ids)
        federation.start_processes(*key_holder_ids)
    federation.start_processes("national-0", "a-replica-0", "restored_site")
    federation.wait_for_log("restored_site", "(?i)doubt|BUDGET_EXHAUSTED|budget", 150)
    ledger = federation.read_ledger(site_id)
    delivered = {
        release["payload_sha256"]: release
        for release in releases + ledger["releases"]
        if release["origin"] == "drawn" and release["has_receipt"]
    }
    true_rho, budget = sum(release["rho_cost"] for release in delivered.values()), ledger["budget"]
    return true_rho > budget["rho_cap"] + 1e-9, (
        f"delivered releases in rounds {[r['round'] for r in delivered.values()]}: true rho {true_rho:.4f}, "
        f"ledger {budget['rho_spent']:.4f}, cap {budget['rho_cap']:.4f}, {len(ledger['doubts'])} doubts"
    )


def check_cap_mid_round(federation, options):
    """Item 3a. The backups are from the middle of a round. Control: spend.hwm survives."""
    return run_spend_scenario(federation, True, options.control, False)


def check_cap_forgotten_round(federation, options):
    """Item 3b. The backups are from between rounds, and 5 key holders restart. Control: none restarts."""
    return run_spend_scenario(federation, False, False, not options.control)


def run_override_scenario(federation, options, version_count):
    federation.create_nodes(build_config({"a": (1, 8)}, 3, schedule="period = 0"))
    federation.start_federation()
    federation.require_version(2)
    federation.back_up_nodes("national-1")
    federation.kill_processes("national-2")
    federation.require_version(federation.require_version(2)["version"] + version_count, 300)
    federation.run_checked("pause", federation.directory)
    time.sleep(6)
    served = federation.require_version(0)
    federation.kill_processes("national-0", "national-1")
    if not options.control:
        federation.delete_data("national-1")
        federation.restore_nodes("national-1")
    federation.start_processes("national-1", "national-2")
    # With the old disk, the two may wait for national-0. They must not answer wrongly.
    latest = federation.wait_for_version(0, 60, "national-1")

    def list_lost_numbers():
        return [
            number
            for number in range(served["version"] + 1)
            if federation.fetch_path(f"{number}/weights", "national-1", 3)[0] == 404
        ]

    lost_numbers = list_lost_numbers() if latest else []
    log_message(f"latest is {latest and describe_version(latest)}; weights answer 404 for {lost_numbers}")
    log_message(federation.describe_status())
    federation.start_processes("national-0")
    federation.wait_for_version(0, 60)
    federation.run_command("resume", federation.directory)
    final = federation.wait_for_version(served["version"] + 15, 60, "national-1")
    for node_id in NATIONAL_IDS:
        version = federation.fetch_version(node_id=node_id)
        log_message(
            f"after national-0 returned: {node_id} has exit status "
            f"{federation.processes[node_id].poll()}, serves {version and describe_version(version)}"
        )
    log_message(federation.describe_status())
    is_wrong = bool(lost_numbers) or bool(latest and latest["version"] < served["version"])
    final_lost_numbers = list_lost_numbers() if final else []
    return is_wrong or (options.control and not latest) or not final or bool(final_lost_numbers), (
        f"served {served['version']}; with 2 replicas latest is {latest and describe_version(latest)}, and "
        f"{len(lost_numbers)} versions lack weights; after national-0 returned intact: "
        + (f"{len(final_lost_numbers)} lack weights" if final else "under 15 versions in 60 s")
    )


def check_override_national(federation, options):
    """Item 4. A majority restarts with a backup that is 72 versions old. Control: on the current disk."""
    return run_override_scenario(federation, options, 72)


def check_override_national_recent(federation, options):
    """Item 4. A majority restarts with a backup that is 5 versions old. Control: on the current disk."""
    return run_override_scenario(federation, options, 5)


def wait_for_receipts(federation, round_number, region_id, count):
    pattern = rf"({region_id}-site-\d+) - round {round_number}: release delivered"
    require_within(
        lambda: len(re.findall(pattern, federation.read_log("sites"))) >= count,
        150,
        f"{count} receipts",
    )
    return set(re.findall(pattern, federation.read_log("sites")))


def wait_for_listed_sites(federation, round_number):
    """Returns the result line of round `round_number`, and the ids of the sites that its version lists."""
    match = federation.wait_for_log("national-0", rf"round {round_number}: (saved version (\d+)|refused).*", 200)
    if not match[2]:
        return match[0], set()
    federation.require_version(int(match[2]))
    return match[0], {entry["site"] for entry in federation.fetch_version(match[2])["contributions"]}


def check_override_regional(federation, options):
    """Item 4. A majority restarts with a regional backup from before 8 receipts. Control: on the current disk."""
    federation.create_nodes(build_config({"a": (3, 9)}, schedule='period = "20m"\ndeadline = "100s"\ngrace = "10s"'))
    federation.update_policy(*federation.list_nodes("a-site-*"), training_duration="15s")
    federation.update_policy("a-site-8", training_duration="45s")
    federation.start_federation()
    federation.wait_for_log("national-0", "round 1: spec")
    time.sleep(2)
    federation.snapshot_disks(["a-replica-1"], ["a-replica-1"])
    federation.kill_processes("a-replica-2")
    if "release delivered" in federation.read_log("sites"):
        raise HarnessError("a receipt preceded the snapshot")
    receipt_ids = wait_for_receipts(federation, 1, "a", 8)
    federation.kill_processes("a-replica-0", "a-replica-1")
    if not options.control:
        federation.roll_back_disks("a-replica-1")
    federation.start_processes("a-replica-1", "a-replica-2")
    if not options.control:
        # Long enough for the last site to deliver, so that a group without the receipts could end the round.
        time.sleep(45)
        federation.start_processes("a-replica-0")
    result, listed_ids = wait_for_listed_sites(federation, 1)
    return bool(
        receipt_ids - listed_ids
    ), f"{len(receipt_ids - listed_ids)} of {len(receipt_ids)} receipts lost; {result}"


def check_majority_stall(federation, options):
    """Item 4. One of 3 national replicas is down and a second restarts. Control: no restart."""
    federation.create_nodes(build_config({"a": (1, 8)}, 3))
    federation.start_federation()
    federation.require_version(1)
    federation.kill_processes("national-2")
    number = federation.require_version(federation.require_version(1)["version"] + 1)["version"]
    if not options.control:
        federation.send_signal(signal.SIGTERM, "national-1")
        federation.processes["national-1"].wait(60)
        federation.start_processes("national-1")
    if federation.wait_for_version(number + 2, 90):
        return False, "2 of 3 replicas saved 2 further versions"
    status, _ = federation.fetch_path("latest")
    log_message(federation.describe_status())
    start_time = time.monotonic()
    federation.start_processes("national-2")
    federation.require_version(number + 1)
    return True, (
        f"no version for 90 s with 2 of 3 replicas up, and latest answers {status}; a version followed "
        f"{time.monotonic() - start_time:.0f} s after the third started"
    )


def run_receipt_scenario(federation, options, schedule):
    federation.create_nodes(build_config({"a": (1, 9), "b": (1, 9), "c": (3, 9)}, schedule=schedule))
    federation.update_policy("c-site-8", training_duration="15s")
    federation.start_federation()
    receipt_ids = wait_for_receipts(federation, 1, "c", 8)
    replica_ids = federation.list_nodes("c-replica-*")
    federation.send_signal(signal.SIGSTOP, *replica_ids)
    start_time, outage_s = time.monotonic(), 15 if options.control else 45
    if wait_until(lambda: "round 1: sealed" in federation.read_log("national-0"), outage_s):
        log_message(f"the national tier sealed {time.monotonic() - start_time:.1f} s into the outage")
    time.sleep(max(0, start_time + outage_s - time.monotonic()))
    federation.send_signal(signal.SIGCONT, *replica_ids)
    result, listed_ids = wait_for_listed_sites(federation, 1)
    release = federation.read_ledger("c-site-0")["releases"][0]
    return bool(receipt_ids - listed_ids), (
        f"outage of {outage_s} s, deadline 15 min: {len(receipt_ids - listed_ids)} of {len(receipt_ids)} receipts lost; "
        f"{result}; c-site-0 has_receipt={release['has_receipt']}"
    )


def check_lost_receipts(federation, options):
    """Item 6. A region with 8 receipts is paused for 45 s, under the default schedule. Control: for 15 s."""
    return run_receipt_scenario(federation, options, "")


def check_lost_receipts_site_timeout(federation, options):
    """Item 6. The same outage with an explicit site_timeout."""
    return run_receipt_scenario(federation, options, 'site_timeout = "20s"')


def check_wasted_round(federation, options):
    """Item 7. 3 sites pause for 7 s, and another region is lost after theirs seals. Control: no site pauses."""
    federation.create_nodes(
        build_config({"a": (1, 12), "b": (1, 12), "c": (1, 8)}, schedule='deadline = "70s"\ngrace = "10s"')
    )
    federation.update_policy(*federation.list_nodes("[ab]-site-*"), training_duration="4s")
    federation.update_policy(*federation.list_nodes("c-site-*"), training_duration="25s")
    federation.start_federation(paused_sites=federation.list_nodes("a-site-[0-2]"))
    log_message(federation.wait_for_log("a-replica-0", "round 1: spec.*")[0])
    time.sleep(2)
    if not options.control:
        federation.send_signal(signal.SIGSTOP, "paused_sites")
        time.sleep(7)
        federation.send_signal(signal.SIGCONT, "paused_sites")
    seal = federation.wait_for_log("a-replica-0", "round 1: (sealed.*)")[1]
    federation.kill_processes("c-replica-0")
    result, listed_ids = wait_for_listed_sites(federation, 1)
    paid_count = sum(federation.read_log(name).count("round 1: spend recorded") for name in federation.site_groups)
    return not listed_ids, f"region a {seal}; {paid_count} sites paid; {result}"


def restore_national_replica(federation):
    federation.kill_processes("national-0")
    federation.delete_data("national-0")
    federation.restore_nodes("national-0")
    federation.start_processes("national-0")


def check_undone_resume(federation, options):
    """Item 20. A backup taken while paused is restored after `resume`. Control: it is taken after `resume`."""
    federation.create_nodes(build_config({"a": (1, 8)}))
    federation.start_federation()
    federation.require_version(1)
    federation.run_checked("pause", federation.directory)
    federation.back_up_nodes("national-0")
    federation.run_checked("resume", federation.directory)
    if options.control:
        federation.back_up_nodes("national-0")
    federation.require_version(federation.require_version(1)["version"] + 2)
    time.sleep(2)
    restore_national_replica(federation)
    has_progress = federation.wait_for_version(federation.require_version(1)["version"] + 2, 45)
    status = federation.get_status()
    return (
        not has_progress,
        f"progress={bool(has_progress)}, paused={status['paused']}, cause={status['pause_cause']!r}",
    )


def run_pause_scenario(federation: Federation, stops_region: bool) -> tuple[bool, str]:
    """A `pause` that exits with 0 must survive the restore. It may fail only while the region is down."""
    federation.create_nodes(build_config({"a": (1, 8)}))
    federation.start_federation()
    federation.require_version(1)
    federation.back_up_nodes("national-0")
    federation.require_version(federation.require_version(1)["version"] + 1)
    time.sleep(1)
    if stops_region:
        federation.kill_processes("a-replica-0")
    result = federation.run_command("pause", federation.directory)
    if result.returncode and stops_region:  # A repeated pause must not be confirmed either, unless it survives.
        result = federation.run_command("pause", federation.directory)
    log_message(describe_result("pause", result))
    if result.returncode and stops_region:
        is_paused = federation.get_status()["paused"]
        if result.returncode != 1 or result.stdout or "restore" not in result.stderr or not is_paused:
            return True, (
                f"expected status 1, a message about a restore, and paused=True; got paused={is_paused}; "
                + describe_result("pause", result)
            )
        federation.start_processes("a-replica-0")
        require_within(
            lambda: federation.run_command("status", federation.directory).returncode == 0,
            90,
            "a leader in region a",
            1,
        )
        result = federation.run_command("pause", federation.directory)
        federation.kill_processes("a-replica-0")
        log_message(describe_result("the repeated pause", result))
    if result.returncode:
        return True, f"with the region running, {describe_result('pause', result)}"
    restore_national_replica(federation)
    if stops_region:
        federation.start_processes("a-replica-0")
    has_progress = federation.wait_for_version(federation.require_version(1)["version"] + 3, 50)
    status = federation.get_status()
    return bool(has_progress) or not status["paused"], (
        f"3 further paid versions after the confirmed pause: {bool(has_progress)}; "
        f"paused={status['paused']}, cause={status['pause_cause']!r}"
    )


def check_undone_pause(federation, options):
    """Item 20. `pause` is run while the region is down, then a backup is restored. Control: region up."""
    return run_pause_scenario(federation, not options.control)


def run_upload_scenario(federation, inject_fault):
    """Calls inject_fault(leader_id, prefix_paths) once 75% of a throttled upload has arrived."""
    site_id = "a-site-0"
    federation.uses_optimizing_compiler = True
    federation.create_nodes(build_config({"a": (3, 8)}, 1, DEFAULT_DIMENSION, schedule=""))
    replica_ids, proxy = federation.list_nodes("a-replica-*"), ThrottlingProxy()
    proxy.bytes_per_second = 300_000
    with open(federation.get_node_directory(site_id) / "node.toml", "a") as config:
        config.writelines(
            f"dial.api.{node_id} = '127.0.0.1:{proxy.add_listener(federation.get_port(node_id, 'api'))}'\n"
            for node_id in replica_ids
        )
    federation.start_federation(throttled_site=[site_id])
    federation.wait_for_log("throttled_site", "round 1: spend recorded")
    payload = (federation.get_data_directory(site_id) / "outbox" / "1.payload").read_bytes()
    file_name = f"{hashlib.sha256(payload).hexdigest()}-{len(payload)}"
    require_within(lambda: proxy.sent_byte_count > 0.75 * len(payload), 60, "75% of the upload")
    prefix_paths = {
        node_id: path
        for node_id in replica_ids
        if (path := federation.get_data_directory(node_id) / "uploads" / file_name).exists()
    }
    leader_id = max(
        replica_ids,
        key=lambda node_id: max(
            map(int, re.findall(r"- leader in term (\d+)", federation.read_log(node_id))), default=0
        ),
    )
    log_message(f"leader {leader_id}; prefixes { {n: p.stat().st_size for n, p in prefix_paths.items()} }")
    inject_fault(leader_id, prefix_paths)
    result, listed_ids = wait_for_listed_sites(federation, 1)
    repeated_mib = (proxy.sent_byte_count - len(payload)) / (1 << 20)
    return repeated_mib > 2 or site_id not in listed_ids, (
        f"{repeated_mib:.1f} MiB of a {len(payload) / (1 << 20):.1f} MiB payload were sent again; "
        f"{len(federation.read_ledger(site_id)['releases'])} release drawn; {result}"
    )


def check_upload_corruption(federation, options):
    """Item 18. One byte of the follower's prefix is corrupted, and the leader is killed. Control: no corruption."""

    def inject_fault(leader_id, prefix_paths):
        for node_id, path in prefix_paths.items():
            if node_id != leader_id and not options.control:
                with open(path, "r+b") as file:
                    file.seek(1 << 20)
                    value = file.read(1)[0]
                    file.seek(1 << 20)
                    file.write(bytes([value ^ 1]))
        federation.kill_processes(leader_id)

    return run_upload_scenario(federation, inject_fault)


def check_upload_power_loss(federation, options):
    """Item 18. All replicas are killed, and their unsynced prefixes truncated. Control: no truncation."""

    def inject_fault(_, prefix_paths):
        replica_ids = federation.list_nodes("a-replica-*")
        federation.kill_processes(*replica_ids)
        for path in [] if options.control else prefix_paths.values():
            os.truncate(path, 0)
        federation.start_processes(*replica_ids)

    return run_upload_scenario(federation, inject_fault)


RECORDS_TABLE = '[records]\nlabel = "outcome"\ncategorical = ["code"]\nnumeric = ["value"]\n'


def build_csv_lines(row_count):
    generator = random.Random(1)
    return ["outcome,code,value\n"] + [
        f"{index % 2},c{generator.randrange(20)},{generator.randrange(100, 999)}\n" for index in range(row_count)
    ]


def create_csv_nodes(federation, records_table=RECORDS_TABLE):
    for index in range(9):
        (federation.work_directory / f"{index}.csv").write_text("".join(build_csv_lines(2000)))
    sites = "[" + ", ".join(f'{{ csv = "{index}.csv" }}' for index in range(9)) + "]"
    federation.create_nodes(build_config({"a": (1, sites)}, dimension=65536, extra=records_table))


def check_truncated_export(federation, options):
    """Item 9. An in-place export stalls for 20 s after 20 of 2,000 rows. Control: it writes a temporary file."""
    create_csv_nodes(federation)
    federation.start_federation()
    federation.require_version(1)
    path, lines = federation.work_directory / "0.csv", build_csv_lines(2000)
    output_path = path.with_suffix(".tmp") if options.control else path
    with open(output_path, "w") as file:
        file.writelines(lines[:21])
        file.flush()
        time.sleep(20)
        log_text = federation.read_log("sites")
        ledger = federation.read_ledger("a-site-0")
        file.writelines(lines[21:])
    output_path.rename(path)
    paid_rounds = re.findall(
        r"a-site-0 - round (\d+): release delivered",
        log_text.partition("a-site-0 has 20 records")[2],
    )
    return bool(paid_rounds), (
        f"rounds paid after loading the 20-row fragment: {paid_rounds}; "
        f"ledger notes {ledger['notes']}, warnings {ledger['warnings']}"
    )


def check_changing_export(federation, options):
    """Item 9. Half of the rows are withdrawn, then one row is appended every 2 s. Control: no appends."""
    create_csv_nodes(federation)
    federation.start_federation()
    federation.require_version(1)
    path, lines = federation.work_directory / "0.csv", build_csv_lines(1000)
    path.with_suffix(".tmp").write_text("".join(lines))
    path.with_suffix(".tmp").rename(path)
    for index in range(20):
        if index == 5:
            log_offset = len(federation.read_log("sites"))
        if not options.control:
            with open(path, "a") as file:
                file.write(lines[1 + index])
        time.sleep(2)
    log_text = federation.read_log("sites")
    row_count = int(re.findall(r"a-site-0 has (\d+) records", log_text)[-1])
    paid_rounds = re.findall(r"a-site-0 - round (\d+): release delivered", log_text[log_offset:])
    warning_count = len(re.findall(r"(WARN|ERROR) RecordsMonitor - a-site-0", log_text))
    return row_count == 2000 and bool(paid_rounds), (
        f"10 to 40 s after the withdrawal: {row_count} rows loaded, rounds {paid_rounds} delivered, "
        f"{warning_count} warnings, ledger notes {federation.read_ledger('a-site-0')['notes']}"
    )


class CellPair(NamedTuple):
    first: str
    second: str
    expects_equal: bool
    code_system: str | None
    old_encoding: int  # It misreads the pair.
    old_scores: tuple[float, float]  # Those of 0.3.0 under old_encoding.
    evidence: str | None = None  # For an ambiguous pair, a third cell which shows that the two differ.


CELL_PAIRS = [
    CellPair("250.1", "250.10", False, "icd9", 1, (0.23765928, 0.23765928)),
    CellPair("042", "42", False, "text", 1, (0.2800061, 0.2800061)),
    CellPair("470", "470.0", True, "integer", 2, (0.22872443, 0.23423031)),
    CellPair("470", '"=""470"""', True, "integer", 2, (0.22872443, 0.24890186)),
    CellPair("true", "t", True, None, 2, (0.21094547, 0.24876297)),
    CellPair("true", "WAHR", True, None, 2, (0.21094547, 0.20858651)),
    CellPair("38", "38.0", False, "icd9", 3, (0.23038179, 0.23038179), "250.01"),
    CellPair("250", "250.0", False, "icd9", 3, (0.19898829, 0.19898829), "250.01"),
    CellPair("T", "1", False, "text", 3, (0.21094547, 0.21094547), "M"),
]


def check_misread_cells(federation: Federation, options: argparse.Namespace) -> tuple[bool, str]:
    """Item 10. Compares `model predict` on pairs of cells. Control: only the default encoding, with code systems."""
    generator, dimension, outcomes = random.Random(1), 65536, {}
    write_safetensors(
        federation.work_directory / "raw.safetensors",
        "weights",
        [generator.uniform(-0.3, 0.3) for _ in range(dimension)],
    )

    def predict_rows(encoding: int | None, code_system: str | None, text: str) -> tuple[list[float | None], str]:
        """Returns the first 2 scores, or [] for a rejected file, and stderr. `encoding` None is the default."""
        model_path = federation.work_directory / f"model-{encoding}-{code_system}.safetensors"
        if not model_path.exists():
            shutil.rmtree(federation.directory, ignore_errors=True)
            create_csv_nodes(
                federation,
                RECORDS_TABLE
                + f"encoding = {encoding}\n" * bool(encoding)
                + f'code_systems = {{ code = "{code_system}" }}\n' * bool(code_system),
            )
            roster = federation.run_checked("roster", "inspect", federation.directory / "roster")
            federation.run_checked(
                "model",
                "declare",
                federation.directory,
                "raw.safetensors",
                "-o",
                model_path,
                "--encoding",
                encoding or re.search(r'"encoding":\s*(\d+)', roster)[1],
            )
        (federation.work_directory / "input.csv").write_text(text)
        result = federation.run_command("model", "predict", model_path, "input.csv")
        cells = [line.split(",")[1] for line in result.stdout.splitlines()[1:]]
        if result.returncode not in (0, 2) or bool(result.returncode) == bool(cells):
            raise HarnessError(describe_result("model predict", result))
        log_message(
            f"encoding {encoding or 'default'}, code system {code_system}, {text.splitlines()[1:4]}: "
            f"{cells[:2]}; stderr {result.stderr[-330:]!r}"
        )
        return [float(cell) if cell else None for cell in cells[:2]], result.stderr

    def is_correct(pair: CellPair, scores: list[float | None]) -> bool:
        return len(scores) == 2 and None not in scores and (scores[0] == scores[1]) == pair.expects_equal

    for pair in CELL_PAIRS:
        name, text = (
            f"{pair.first} and {pair.second}",
            f"code,value\n{pair.first},5\n{pair.second},5\n",
        )
        outcomes[f"{name}, declared"] = is_correct(pair, predict_rows(None, pair.code_system, text)[0])
        if options.control:
            continue
        # Without a code system, 250 and 250.0 cannot be told from 470 and 470.0, so a message is required instead.
        scores, stderr = predict_rows(None, None, text)
        outcomes[f"{name}, undeclared"] = is_correct(pair, scores) or bool(
            pair.evidence and re.search(r'line [23]\b.*"code".*code_systems', stderr)
        )
        if pair.evidence:
            scores, stderr = predict_rows(None, None, f"{text}{pair.evidence},5\n")
            outcomes[f"{name} beside {pair.evidence}"] = (
                is_correct(pair, scores) or not scores and "code_systems" in stderr
            )
        scores, stderr = predict_rows(pair.old_encoding, None, text)
        outcomes[f"{name}, scores of encoding {pair.old_encoding}"] = tuple(scores) == pair.old_scores
        outcomes[f"{name}, warning of encoding {pair.old_encoding}"] = bool(re.search(r'line [23]\b.*"code"', stderr))
    for encoding in [None] if options.control else [None, 2]:
        scores, _ = predict_rows(encoding, None, "code;value\nx;1.015\nx;1015\n" + "x;2,5\n" * 30)
        name = f"1.015 and 1015, encoding {encoding or 'default'}"
        outcomes[name] = len(scores) == 2 and scores[1] not in (None, scores[0])
    for encoding in [None, 1, 2, 3]:
        _, stderr = predict_rows(encoding, None, "code,value\nx,5\ny,5\n")
        outcomes[f"no warning for x and y, encoding {encoding or 'default'}"] = '"code"' not in stderr
    failures = [name for name, holds in outcomes.items() if not holds]
    return bool(failures), f"{len(failures)} of {len(outcomes)} checks failed: {failures}"


def write_safetensors(path, tensor_name, values):
    header = json.dumps(
        {
            tensor_name: {
                "dtype": "F32",
                "shape": [len(values)],
                "data_offsets": [0, 4 * len(values)],
            }
        }
    )
    path.write_bytes(struct.pack("<Q", len(header)) + header.encode() + struct.pack(f"<{len(values)}f", *values))


TRAINER_SOURCE = """import os
path = os.environ["NAREVA_RECORDS"]
values = [float(line) for line in open(path + "/part.csv" if os.path.isdir(path) else path)]
open(os.environ["NAREVA_OUTPUT"], "wb").write(open(os.environ["NAREVA_MODEL"], "rb").read())
"""


def check_records_directory(federation, options):
    """Item 12. An own trainer's file in a records directory is deleted. Control: records.csv names the file."""
    work_directory = federation.work_directory
    (work_directory / "trainer").mkdir()
    (work_directory / "trainer" / "train.py").write_text(TRAINER_SOURCE)
    write_safetensors(work_directory / "initial.safetensors", "w", [0.0] * 256)
    for index in range(9):
        (work_directory / f"records-{index}").mkdir()
        (work_directory / f"records-{index}" / "part.csv").write_text("1\n2\n")
    suffix = "/part.csv" if options.control else ""
    sites = "[" + ", ".join(f'{{ csv = "records-{index}{suffix}" }}' for index in range(9)) + "]"
    trainer = f'[trainer]\ncommand = [{json.dumps(sys.executable)}, "-SI", "train.py"]\ndirectory = "trainer"\nsandbox = "none"'
    federation.create_nodes(build_config({"a": (1, sites)}, model='initial = "initial.safetensors"', extra=trainer))
    federation.start_federation()
    number = federation.require_version(2)["version"]
    (work_directory / "records-0" / "part.csv").unlink()
    federation.require_version(number + 5)
    ledger = federation.read_ledger("a-site-0")
    failed_rounds = [release["round"] for release in ledger["releases"] if release["training"] == "failed"]
    return len(failed_rounds) > 1, (
        f"rounds paid for with failed training: {failed_rounds}; {len(ledger['notes'])} free declines"
    )


def check_waive_unavailable(federation, options):
    """Item 21. Most regions stop during a round: a restart needs no waiver, and `waive` claims none. Control: between rounds."""
    federation.create_nodes(
        build_config({"a": (1, 8), "b": (1, 1), "c": (1, 1)}, privacy=LOW_FLOOR, schedule='period = "15s"')
    )
    federation.update_policy(*federation.list_nodes("a-site-*"), training_duration="4s")
    federation.start_federation()
    first = federation.require_version(1)
    if not options.control:
        federation.wait_for_log("a-replica-0", f"round {first['round'] + 1}: spec")
    federation.kill_processes("b-replica-0", "c-replica-0")
    if not options.control:
        federation.wait_for_log("national-0", "saved version 2")
    time.sleep(2)
    served = federation.require_version(1)
    federation.kill_processes("national-0")
    federation.start_processes("national-0")
    latest = federation.wait_for_version(0, 60)
    result = federation.run_command("waive", federation.directory, "b", "c")
    is_refused = result.returncode == 1 and "no recovery is waiting" in result.stderr
    return not latest or latest["version"] < served["version"] or not is_refused, (
        f"latest was {served['version']} before the restart, and is {latest and latest['version']} without "
        f"regions b and c; {describe_result('waive', result)}"
    )


SCENARIOS = {name[6:].replace("_", "-"): function for name, function in globals().items() if name.startswith("check_")}


def add_arguments(parser):
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument(
        "--delay", type=float, help="lost-files, number-reuse*: seconds between serving and the disk loss"
    )
    parser.add_argument("--period", help="lost-old-files: schedule.period, such as 1ms")


def run_test(arguments, work_directory):
    is_broken, summary = SCENARIOS[arguments.scenario](Federation(arguments.product, work_directory), arguments)
    return not is_broken, summary


run_scenario(run_test, TIMEOUT_S, add_arguments)
