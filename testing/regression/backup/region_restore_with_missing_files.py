"""O9, O10: restores a whole region from a backup that was taken while a replica was still fetching its files.

The replica fetches over a slow link after a disk replacement. The control takes the backup once it is a follower.
"""

from slow_link import limit_outgoing_raft_links

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until


def get_replica_states(federation):
    return {replica["id"]: replica["state"] for replica in federation.get_status()["groups"][1]["replicas"]}


def run_test(arguments, work_directory):
    federation = Federation(
        arguments.product,
        work_directory,
        build_toml(regional_replicas=3, national_replicas=1, dimension=200_000, period="4s"),
    )
    replica_ids = federation.list_nodes("north-replica-*")
    federation.start_all_nodes()
    federation.require_version(7)
    version = federation.pause_training()
    replica_id = next(node_id for node_id, state in get_replica_states(federation).items() if state == "follower")
    node_directory = federation.get_node_directory(replica_id)

    config = limit_outgoing_raft_links(federation, replica_id, replica_ids)
    federation.stop_processes(replica_id)
    federation.delete_data(replica_id)
    federation.start_processes(replica_id)
    if arguments.control:
        is_due = wait_until(lambda: get_replica_states(federation)[replica_id] == "follower", 300, 3)
    else:
        is_due = wait_until(lambda: any(federation.get_data_directory(replica_id).glob("payloads/*")), 120)
    require_condition(is_due, f"{replica_id} did not fetch its files")
    result = federation.run_command("backup", node_directory, work_directory / "backup", timeout_s=300)
    log_message(describe_result(result))
    if result.returncode != 0:
        return not arguments.control, "backup refuses the replica"

    federation.stop_processes(*replica_ids)
    federation.delete_data(*replica_ids)
    (node_directory / "node.toml").write_text(config)
    log_message(federation.run_checked("restore", node_directory, work_directory / "backup"))
    federation.start_processes(*replica_ids)
    require_condition(
        wait_until(lambda: "leader" in get_replica_states(federation).values(), 120, 2),
        "the restored region elected no leader",
    )
    federation.run_checked("resume", federation.directory)
    has_progress = federation.wait_for_version(version + 3, 150)
    federation.pause_training()
    is_ready = wait_until(lambda: "starting" not in get_replica_states(federation).values(), 90, 3)
    return has_progress and is_ready, (
        f"training continued: {has_progress}; states up to 90 s later: {get_replica_states(federation)}"
    )


run_scenario(run_test, 1000)
