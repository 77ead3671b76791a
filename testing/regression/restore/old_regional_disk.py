"""P5, S3: one regional replica returns with a disk from before its region's rebuild. The national group and one
site's ledger are then lost, and the regional leader is killed before the national group starts again.

The control returns a disk that was copied directly after the rebuild.
"""

from operations import (
    copy_disk,
    create_federation,
    get_group,
    hash_records,
    install_old_disk,
    log_status,
    read_ledger,
    restart_leaders_until_elected,
    train_versions,
    wait_for_leader,
    wait_for_reconciliation,
)

from federation import describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

SITE_ID = "north-site-0"
REPLICA_IDS = [f"north-replica-{index}" for index in range(3)]


def get_term(federation):
    return max(each["term"] for each in get_group(federation, REPLICA_IDS[0])["replicas"])


def restart_region(federation, copies_disks, deletes_data):
    federation.stop_processes(*REPLICA_IDS)
    for replica_id in REPLICA_IDS if copies_disks else []:
        copy_disk(federation, replica_id)
    if deletes_data:
        federation.delete_data(*REPLICA_IDS)
    federation.start_processes(*REPLICA_IDS)
    wait_for_leader(federation, REPLICA_IDS[0])


def run_test(arguments, work_directory):
    federation = create_federation(
        arguments.product,
        work_directory,
        period="0s",
        national_replicas=1,
        regional_replicas=3,
        site_count=9,
    )
    federation.start_all_nodes()
    require_condition(
        wait_until(
            lambda: all(
                any(federation.get_data_directory(each).glob("raft/*/sm/snapshot*.md5")) for each in REPLICA_IDS
            ),
            600,
            1,
        ),
        "no Raft snapshot within 600 s",
    )
    old_version = federation.pause_training()
    old_term = get_term(federation)
    restart_region(federation, copies_disks=not arguments.control, deletes_data=True)
    # A rebuilt region gets a new epoch, so it can no longer repeat the old disk's term.
    require_condition(get_term(federation) > old_term, f"the rebuilt region did not pass term {old_term}")
    if arguments.control:
        restart_region(federation, copies_disks=True, deletes_data=False)
    served_version = train_versions(federation, 3)
    records = hash_records(federation, served_version, "national-0")
    expected_ledger = read_ledger(federation, SITE_ID)

    leader_id = wait_for_leader(federation, REPLICA_IDS[0])
    returned_id = next(each for each in reversed(REPLICA_IDS) if each != leader_id)
    federation.stop_processes(returned_id)
    install_old_disk(federation, returned_id)
    federation.start_processes(returned_id)
    wait_for_leader(federation, returned_id, 15)
    log_status(federation, f"{returned_id} returned")
    federation.stop_processes("national-0", "sites")
    federation.delete_data("national-0", SITE_ID)
    log_message(f"{returned_id} elected: {restart_leaders_until_elected(federation, returned_id)}")
    federation.start_processes("national-0", "sites")
    federation.require_version(old_version)
    latest_version = federation.get_latest_number()
    ledger = wait_for_reconciliation(federation, SITE_ID)
    log_status(federation, "after the national recovery")
    log_message(f"ledger before: {expected_ledger}; after: {ledger}")
    federation.run_checked("resume", federation.directory)
    federation.require_version(served_version + 1)
    new_records = hash_records(federation, served_version, "national-0")
    reused_numbers = [number for number in records if records[number] != new_records[number]]
    log_message(describe_result(federation.run_command("status", federation.directory)))
    return (
        latest_version >= served_version and not reused_numbers and ledger["total"] == expected_ledger["total"],
        (
            f"latest was {served_version}, then {latest_version}; reused numbers: {reused_numbers}; the site's total "
            f"was {expected_ledger['total']}, then {ledger['total']} with doubts {ledger['doubts']}"
        ),
    )


run_scenario(run_test, 1200)
