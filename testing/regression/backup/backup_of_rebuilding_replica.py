"""O9: backs up a national replica twice, the second time while it fetches its files after a disk replacement.

Then the whole group is restored as recovery.md describes. The control omits the disk replacement.
"""

import json

import slow_link

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

REGIONAL_VERSION_LIMIT = 64
REPLICA_ID = "national-2"


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, build_toml(dimension=1024, period="0s"))
    for site_id in federation.list_nodes("*-site-*"):
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('\ntraining_duration = "200ms"\n')
    node_directory = federation.get_node_directory(REPLICA_ID)
    backup_directory = work_directory / "backup"
    federation.start_all_nodes()
    federation.require_version(REGIONAL_VERSION_LIMIT + 36, 700)
    version = federation.pause_training()
    log_message(federation.run_checked("backup", node_directory, backup_directory))

    config = (node_directory / "node.toml").read_text()
    if not arguments.control:
        slow_link.BYTES_PER_SECOND = 50_000
        slow_link.limit_outgoing_raft_links(federation, REPLICA_ID, federation.national_ids)
        federation.stop_processes(REPLICA_ID)
        federation.delete_data(REPLICA_ID)
        federation.start_processes(REPLICA_ID)
        require_condition(
            wait_until(lambda: any(federation.get_data_directory(REPLICA_ID).glob("payloads/*")), 120),
            f"{REPLICA_ID} fetched no file",
        )
    log_message(
        describe_result(federation.run_command("backup", node_directory, backup_directory, "--verify", timeout_s=300))
    )

    federation.stop_processes(*federation.national_ids)
    federation.delete_data(*federation.national_ids)
    (node_directory / "node.toml").write_text(config)
    log_message(federation.run_checked("restore", node_directory, backup_directory))
    federation.start_processes(*federation.national_ids)
    federation.require_version(version)
    lost_versions = json.loads(federation.fetch_path("latest")[1]).get("lost_versions") or []
    missing_count = sum(federation.fetch_path(f"{number}/weights")[0] == 404 for number in lost_versions)
    return not lost_versions, (
        f"the first snapshot was taken at version {version}; the restore lists "
        f"{len(lost_versions)} versions as lost, and the weights of {missing_count} answer 404"
    )


run_scenario(run_test, 1200)
