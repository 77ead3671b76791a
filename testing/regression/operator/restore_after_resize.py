"""O2, O4: a backup from before a change of the group's replicas restores with status 0, and the group never starts.

Two rosters add national-3 and national-4, and remove national-1 and national-2. Then the national group loses its
disks. The control takes another backup after the rosters.
"""

import time

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, require_condition, require_within, run_on_federation

ADDED_IDS = ["national-3", "national-4"]
REMOVED_IDS = ["national-1", "national-2"]
RECOVERY_TIMEOUT_S = 90


def wait_for_voters(federation):
    def has_settled():
        status = federation.get_status()
        states = [replica["state"] for replica in status["groups"][0]["replicas"]]
        is_changing = any("voters" in problem["summary"] for problem in status["problems"])
        return set(states) == {"leader", "follower"} and not is_changing

    time.sleep(3)
    require_within(has_settled, 90, "the voters are the roster's replicas", 1)


def add_replicas(federation):
    requests = [
        federation.request_enrolment(node_id, "national", "--address", f"127.0.0.1:{7600 + 3 * index}")
        for index, node_id in enumerate(ADDED_IDS)
    ]
    federation.sign_roster("--add", *requests)
    federation.install_roster(*ADDED_IDS)
    federation.start_processes(*ADDED_IDS)
    federation.run_checked("roster", "publish", federation.operator, federation.roster)


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)]))
    federation.start_all_nodes()
    federation.require_version(2)
    federation.pause_training()
    federation.require_backup("national-0")
    add_replicas(federation)
    wait_for_voters(federation)
    federation.change_roster(*(part for node_id in REMOVED_IDS for part in ("--remove", node_id)))
    wait_for_voters(federation)
    federation.stop_processes(*REMOVED_IDS)
    if is_control:
        federation.require_backup("national-0")
    expected_version = federation.require_version(2)["version"]

    replica_ids = ["national-0", *ADDED_IDS]
    federation.kill_processes(*replica_ids)
    federation.delete_data(*replica_ids)
    result = federation.restore_node("national-0")
    log_message("restore:", describe_result(result, 80))
    if result.returncode:
        federation.delete_data("national-0")  # A refusal tells the operator to recover without this backup.
    federation.install_roster(*replica_ids)
    federation.start_processes(*replica_ids)
    latest = federation.wait_for_version(expected_version, RECOVERY_TIMEOUT_S)
    require_condition(all(federation.processes[each].poll() is None for each in replica_ids), "a replica has exited")
    outcome = "served" if latest else f"not served after {RECOVERY_TIMEOUT_S} s"
    return bool(latest), f"version {expected_version} is {outcome}; status: {federation.list_problems()}"


run_on_federation(Federation, run_test)
