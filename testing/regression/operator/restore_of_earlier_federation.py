"""O1, O2: `restore` selects the snapshot of an earlier federation with the same name, and exits with 0.

A pilot federation is backed up and deleted. A new one, with other keys and the same name and ids, is backed up into
the same directory. Then its national group loses its disks. The control gives the pilot another backup directory.
"""

import shutil

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, run_on_federation

RECOVERY_TIMEOUT_S = 45


def train_federation(federation, version):
    """Returns the hash of each version."""
    toml = build_toml(federation.work_directory, [("a", 1, 8)], schedule='period = "1s"')
    federation.initialize_nodes(toml)
    federation.start_all_nodes()
    federation.require_version(version)
    federation.pause_training()
    return [federation.fetch_version(number)["hash"] for number in range(federation.get_latest_number() + 1)]


def run_test(federation, is_control):
    pilot_hashes = train_federation(federation, 15)
    federation.require_backup("national-0")
    federation.kill_processes(*federation.processes)
    shutil.rmtree(federation.directory)
    if is_control:
        shutil.rmtree(federation.get_backup_directory("national-0"))

    hashes = train_federation(federation, 2)
    backup = federation.back_up_node("national-0")
    log_message("backup:", describe_result(backup))
    if backup.returncode:
        return True, "backup refuses the directory"
    federation.kill_processes(*federation.national_ids)
    federation.delete_data(*federation.national_ids)
    log_message("restore:", describe_result(federation.restore_node("national-0"), 50))
    federation.install_roster(*federation.national_ids)
    federation.start_processes(*federation.national_ids)
    latest = federation.wait_for_version(0, RECOVERY_TIMEOUT_S)
    served_hash = (federation.fetch_version(2) or {}).get("hash")
    origin = {hashes[2]: "this federation's", pilot_hashes[2]: "the pilot's"}.get(served_hash, "unavailable")
    return (
        bool(latest) and latest["hash"] == hashes[-1] and served_hash == hashes[2],
        (
            f"latest is {latest and latest['version']}, expected {len(hashes) - 1}; version 2 is {origin}; "
            f"status: {federation.list_problems()}"
        ),
    )


run_on_federation(Federation, run_test)
