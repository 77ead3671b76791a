"""P5: restores one national follower from a backup that predates the group's recovery from empty disks.

The control restores the same follower from a backup that was taken after that recovery.
With --higher-term, the backup has a higher Raft term than the recovered group.
"""

import time

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until


def get_national_group(federation):
    return federation.get_status()["groups"][0]


def create_backups(federation):
    for node_id in federation.national_ids:
        log_message(
            federation.run_checked(
                "backup",
                federation.get_node_directory(node_id),
                federation.work_directory / f"backup-{node_id}",
            )
        )


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, build_toml())
    national_ids = federation.national_ids
    federation.start_all_nodes()
    federation.require_version(2)
    version = federation.pause_training()
    for _ in range(3 if arguments.higher_term else 0):
        leader_id = get_national_group(federation)["leader"]
        federation.stop_processes(leader_id)
        federation.start_processes(leader_id)
        federation.require_version(version, node_id=leader_id)
    if not arguments.control:
        create_backups(federation)

    log_message("recovering the whole national group from empty disks")
    federation.stop_processes(*national_ids)
    federation.delete_data(*national_ids)
    federation.start_processes(*national_ids)
    federation.require_version(version)
    if arguments.control:
        create_backups(federation)
    federation.run_checked("resume", federation.directory)
    federation.require_version(2 * version + 4)
    served_version = federation.pause_training()
    leader_id = get_national_group(federation)["leader"]
    restored_id = next(node_id for node_id in reversed(national_ids) if node_id != leader_id)
    require_condition(
        federation.get_latest_number(restored_id) == served_version,
        f"{restored_id} does not serve version {served_version} before its restore",
    )

    federation.stop_processes(restored_id)
    federation.delete_data(restored_id)
    log_message(
        describe_result(
            federation.run_command(
                "restore",
                federation.get_node_directory(restored_id),
                work_directory / f"backup-{restored_id}",
            )
        )
    )
    federation.start_processes(restored_id)
    wait_until(
        lambda: federation.processes[restored_id].poll() is not None or federation.get_latest_number(restored_id) >= 0,
        90,
    )
    time.sleep(10)
    latest_by_id = {node_id: federation.get_latest_number(node_id) for node_id in national_ids}
    exited_ids = [node_id for node_id in national_ids if federation.processes[node_id].poll() is not None]
    status = federation.get_status()
    log_message(
        [(each["id"], each["state"], each["term"], each["applied_index"]) for each in status["groups"][0]["replicas"]]
    )
    log_message(f"problems: {status['problems']}")
    # The restored replica may refuse to start or to serve. Its peers must continue.
    holds = all(
        latest >= served_version or (node_id == restored_id and latest < 0) for node_id, latest in latest_by_id.items()
    )
    return holds, (
        f"latest was {served_version}; after the restore of {restored_id} it is {latest_by_id} "
        f"(-1 is unavailable); exited: {exited_ids}"
    )


run_scenario(run_test, 900, lambda parser: parser.add_argument("--higher-term", action="store_true"))
