#!/usr/bin/env python3
"""P8, O11: one failed replica must not stop a national group that grows from 3 to 5.

The operator follows docs/reference/enrolment.md, and `roster publish` succeeds during a round. One follower
then crashes before the round ends, so 4 of the 5 replicas run. --control crashes it after the growth instead.
"""

import time

from disk_federation import Federation, build_toml

from harness.scenario import log_message, require_condition, require_within, run_scenario

ADDED_IDS = ["national-3", "national-4"]
TRAINING_DURATION_S = 12
# P8 allows 2 periods and the deadline. This adds `grace` and 30 s.
DEADLINE_S = 30
PROGRESS_TIMEOUT_S = DEADLINE_S + 15 + 30


def run_test(arguments, work_directory):
    toml = build_toml({"north": (1, 8)}, deadline=f"{DEADLINE_S}s", schedule="start_paused = true")
    federation = Federation(arguments.product, work_directory, toml)
    federation.update_policy(*federation.list_nodes("*-site-*"), training_duration=f"{TRAINING_DURATION_S}s")
    federation.start_all_nodes()
    roster = work_directory / "roster-2"
    for index, node_id in enumerate(ADDED_IDS):
        federation.run_checked(
            *("enrol", "request", federation.get_node_directory(node_id), "--id", node_id, "--role", "national"),
            *("--address", f"127.0.0.1:{7600 + 3 * index}", "--root-public-key", federation.root_public_key),
        )
    requests = [federation.get_node_directory(node_id) / f"{node_id}.request" for node_id in ADDED_IDS]
    root_key = federation.directory / "root.key"
    federation.run_checked(
        "roster", "sign", "--root-key", root_key, "--from", federation.roster, "-o", roster, "--add", *requests
    )
    for node_id in ADDED_IDS:
        federation.run_checked("enrol", "install", federation.get_node_directory(node_id), roster)
    federation.start_processes(*ADDED_IDS)
    federation.require_version(0)
    require_within(lambda: all("listening on" in federation.read_log(each) for each in ADDED_IDS), 60, "new replicas")
    federation.run_checked("resume", federation.directory)
    leader_id = require_within(
        lambda: next((each for each in federation.national_ids if "round 1: spec" in federation.read_log(each)), None),
        90,
        "the spec of round 1",
    )
    log_message(federation.run_checked("roster", "publish", federation.get_node_directory("operator"), roster))
    require_condition("round 1: saved" not in federation.read_log(leader_id), "round 1 ended before the publication")
    if arguments.control:
        require_within(lambda: all(map(federation.is_ready, ADDED_IDS)), 60, "the growth")
        time.sleep(2)
    failed_id = next(each for each in federation.national_ids if each != leader_id)
    federation.kill_processes(failed_id)
    log_message(f"killed the follower {failed_id}; the leader is {leader_id}")
    require_within(lambda: "round 1: saved" in federation.read_log(leader_id), 60, "the end of round 1")

    version = federation.wait_for_version(2, PROGRESS_TIMEOUT_S, leader_id)
    replies = {
        (node_id, path): federation.fetch_path(path, node_id)
        for node_id in (leader_id, "north-replica-0")
        for path in ("latest", "0")
    }
    log_message({key: reply if reply[0] != 200 else 200 for key, reply in replies.items()})
    log_message(federation.describe_status().split("\nkeyholder")[0])
    statuses = {f"{node_id} /{path}": reply[0] for (node_id, path), reply in replies.items()}
    if version:
        return True, f"version {version['version']} is served without {failed_id}: {statuses}"
    cancellation = work_directory / "roster-3"
    removals = [part for node_id in ADDED_IDS for part in ("--remove", node_id)]
    federation.run_checked("roster", "sign", "--root-key", root_key, "--from", roster, "-o", cancellation, *removals)
    result = federation.run_command("roster", "publish", federation.get_node_directory("operator"), cancellation)
    log_message(f"cancelling the growth exits with {result.returncode}: {result.stderr.splitlines()[-1:]}")
    federation.start_processes(failed_id)
    resumed = federation.wait_for_version(1, 60, leader_id)
    return False, (
        f"no new version for {PROGRESS_TIMEOUT_S} s with 4 of 5 national replicas running; reads: {statuses}; "
        f"served again after {failed_id} returned: {bool(resumed)}"
    )


run_scenario(run_test, 500)
