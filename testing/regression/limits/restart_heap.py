"""O15, C16, F9: a regional replica restarts after the versions of three weeks (1,512 at the default period).

It runs small rounds back to back for about 12 minutes, pauses training shortly before the replica's next Raft snapshot, stops the replica
with SIGTERM and starts it up to 3 times. The control pauses shortly after a snapshot instead. With --large-heap, the
restarts get -Xmx1g. With --upgrade-from, that release runs until the replica cannot start, and PRODUCT replaces it.
"""

import re
import time
from pathlib import Path

from limits_federation import LARGE_HEAP_ENVIRONMENT, Federation

from harness.scenario import log_message, require_condition, require_within, run_scenario, wait_until

ATTEMPT_COUNT = 3


def add_arguments(parser):
    parser.add_argument("--version-count", type=int, default=1512)
    parser.add_argument("--replica-count", type=int, default=1)
    parser.add_argument("--large-heap", action="store_true")
    parser.add_argument("--upgrade-from", type=Path)


def get_snapshot_index(federation, replica_id):
    paths = federation.get_data_directory(replica_id).glob("raft/*/sm/snapshot.*")
    return max((int(match[1]) for path in paths if (match := re.search(r"_(\d+)$", path.name))), default=0)


def wait_for_snapshot(federation, replica_id):
    """Returns the latest version's number at the replica's next snapshot."""
    index = get_snapshot_index(federation, replica_id)
    require_within(lambda: get_snapshot_index(federation, replica_id) > index, 600, "the next snapshot")
    return federation.get_latest_number()


def check_restart(arguments, work_directory):
    federation = Federation(
        arguments.upgrade_from or arguments.product,
        work_directory,
        'name = "restart"\nrecord_count = 20\n[model]\ndimension = 4000\n'
        '[privacy]\nplanned_rounds = 26000\n[schedule]\nperiod = "0s"\n'
        f'[national]\nreplicas = 1\n[[regions]]\nid = "north"\nreplicas = {arguments.replica_count}\nsites = 8\n',
    )
    replica_ids = federation.list_nodes("north-replica-*")
    replica_id = replica_ids[0]
    federation.update_policy(*federation.site_groups["sites"], training_duration="10ms")
    federation.start_all_nodes()
    federation.require_version(1)
    earlier_number, number = 0, wait_for_snapshot(federation, replica_id)
    while number + (number - earlier_number) * 0.8 < arguments.version_count:
        earlier_number, number = number, wait_for_snapshot(federation, replica_id)
        log_message(f"snapshot at version {number}")
    if arguments.control:
        wait_for_snapshot(federation, replica_id)
    else:
        federation.require_version(number + int((number - earlier_number) * 0.8), 600)
    federation.run_checked("pause", federation.directory)
    time.sleep(3)
    number = federation.get_latest_number()
    rows = [row for row in federation.run_checked("status", federation.directory).splitlines() if "index" in row]
    log_message(f"version {number}; snapshot index {get_snapshot_index(federation, replica_id)}", *rows)
    federation.stop_processes(replica_id)
    if arguments.large_heap:
        federation.environments[replica_id] = LARGE_HEAP_ENVIRONMENT
    if arguments.upgrade_from:
        federation.start_processes(replica_id)
        require_within(lambda: federation.list_exited([replica_id]), 120, "the earlier release runs out of heap")
        require_condition(federation.list_out_of_memory([replica_id]), "the replica exited for another reason")
        federation.stop_processes(*federation.processes)
        (work_directory / f"{replica_id}.log").unlink()
        federation.product = arguments.product
        federation.start_processes(*set(federation.list_servers()) - {replica_id}, *federation.site_groups)
    for attempt in range(ATTEMPT_COUNT):
        federation.start_processes(replica_id)
        if not wait_until(lambda: federation.list_exited([replica_id]), 45):
            federation.run_checked("resume", federation.directory)
            federation.require_version(number + 3, 120, replica_id)
            return attempt == 0, f"at version {number}, the replica started after {attempt} exits with OutOfMemoryError"
        require_condition(
            federation.count_log_lines([replica_id], "Terminating due to java.lang.OutOfMemoryError") == attempt + 1,
            "the replica exited for another reason",
        )
        log_message(f"start {attempt + 1} ended with OutOfMemoryError")
    return False, f"at version {number}, all {ATTEMPT_COUNT} starts of the replica ended with OutOfMemoryError"


run_scenario(check_restart, 3600, add_arguments)
