"""O2, O4: `restore` judges a snapshot's voters by the installed roster when no server answers.

Two rosters replace national-1 and national-2 by national-3 and national-4. The national group then loses its disks
while the key holders are stopped, and the operator follows the steps of recovery.md in their order.
--case current restores a backup from after the rosters, and omits the step that first installs the newest roster.
--case outdated restores one from before them.
In the control, the key holders keep running.
"""

import time

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, require_within, run_scenario

ADDED_IDS = ["national-3", "national-4"]
REMOVED_IDS = ["national-1", "national-2"]


def add_arguments(parser):
    parser.add_argument("--case", choices=["current", "outdated"], default="current")


def wait_for_voters(federation):
    def has_settled():
        status = federation.get_status()
        states = [replica["state"] for replica in status["groups"][0]["replicas"]]
        return set(states) == {"leader", "follower"} and not any("voters" in p["summary"] for p in status["problems"])

    time.sleep(3)
    require_within(has_settled, 90, "the voters are the roster's replicas", 1)


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory)
    federation.initialize_nodes(build_toml(work_directory, [("a", 1, 8)]))
    holder_ids = federation.list_nodes("keyholder*")
    federation.start_processes(*federation.national_ids, "a-replica-0", *holder_ids, "sites")
    federation.require_version(2)
    federation.pause_training()
    federation.kill_processes("sites")
    if arguments.case == "outdated":
        federation.require_backup("national-0")
    requests = [
        federation.request_enrolment(node_id, "national", "--address", f"127.0.0.1:{7600 + 3 * index}")
        for index, node_id in enumerate(ADDED_IDS)
    ]
    federation.sign_roster("--add", *requests)
    federation.install_roster(*ADDED_IDS)
    federation.start_processes(*ADDED_IDS)
    federation.run_checked("roster", "publish", federation.operator, federation.roster)
    wait_for_voters(federation)
    federation.change_roster(*(part for node_id in REMOVED_IDS for part in ("--remove", node_id)))
    wait_for_voters(federation)
    federation.stop_processes(*REMOVED_IDS)
    if arguments.case == "current":
        federation.require_backup("national-0")
    expected_number = federation.require_version(2)["version"]

    replica_ids = ["national-0", *ADDED_IDS]
    stopped_names = replica_ids + ([] if arguments.control else holder_ids)
    federation.kill_processes(*stopped_names)
    federation.delete_data(*replica_ids)
    if arguments.case == "outdated":
        federation.install_roster(*replica_ids)
    result = federation.restore_node("national-0")
    log_message("restore:", describe_result(result))
    if arguments.case == "current" and result.returncode:
        return False, "restore refused a current backup: " + describe_result(result)
    federation.install_roster(*replica_ids)
    federation.start_processes(*stopped_names)
    latest = federation.wait_for_version(expected_number, 90)
    outcome = "served" if latest else "not served after 90 s"
    return bool(latest), f"restore exited with {result.returncode}; latest is {outcome}; {federation.list_problems()}"


run_scenario(run_test, 600, add_arguments)
