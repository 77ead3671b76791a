"""O1: a regional replica's `backup` prunes the snapshot that has the only copy of lost versions, and exits with 0.

Two replicas of a region are backed up at different times. Both tiers are restored from the earlier backups, so the
later versions are lost, and only the other replica's backup has their files. That replica's regular backups continue.
The control takes the later backup of a national replica instead, and continues that one's backups.
"""

from operator_federation import Federation, build_toml, get_file_name

from harness.scenario import log_message, require_condition, require_within, run_on_federation

EARLIER_IDS = ["national-0", "a-replica-0"]
KEPT_COUNT = 2


def run_test(federation, is_control):
    later_id = "national-1" if is_control else "a-replica-1"
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 3, 8)]))
    federation.start_all_nodes()
    federation.require_version(1)
    federation.pause_training()
    for node_id in EARLIER_IDS:
        federation.require_backup(node_id)
    first_version = federation.get_latest_number() + 1
    federation.run_checked("resume", federation.operator)
    federation.require_version(first_version + 1)
    federation.pause_training()
    names = [
        get_file_name(federation.fetch_version(number)["artifacts"][artifact])
        for number in range(first_version, federation.get_latest_number() + 1)
        for artifact in ("key_sum", "manifest", "approvals")
    ]
    federation.require_backup(later_id)

    def count_copies():
        return sum((federation.get_backup_directory(later_id) / "objects" / name).exists() for name in names)

    require_condition(count_copies() == len(names), f"the backup of {later_id} lacks files")
    federation.replace_disks(*federation.national_ids, *federation.list_nodes("a-replica-*"), restored_ids=EARLIER_IDS)
    require_within(lambda: federation.get_status()["lost_version_count"], 30, "status counts lost versions")
    log_message("status:", federation.list_problems())
    for _ in range(KEPT_COUNT):
        federation.require_backup(later_id, "--keep", KEPT_COUNT)
    remaining_count = sum(any(federation.work_directory.rglob(name)) for name in names)
    return (
        count_copies() == len(names),
        (
            f"the backup of {later_id} has {count_copies()} of the {len(names)} input files of the lost versions; "
            f"all data and backup directories together have {remaining_count}"
        ),
    )


run_on_federation(Federation, run_test)
