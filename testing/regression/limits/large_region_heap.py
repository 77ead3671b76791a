"""F7, F9: a region with the documented maximum of 5,000 sites runs under the launcher's heap.

Training is paused, so the sites only connect. The control gives the regional replica -Xmx1g.
It needs about 7 GB of memory and 16,000 file descriptors.
"""

import resource

from limits_federation import LARGE_HEAP_ENVIRONMENT, Federation

from harness.scenario import log_message, require_condition, require_within, run_scenario, wait_until

SITES_PER_PROCESS = 500
PROCESSES_PER_STEP = 2
REPLICA_ID = "north-replica-0"


def add_arguments(parser):
    parser.add_argument("--site-count", type=int, default=5000)


def count_connected_sites(federation):
    result = federation.run_command("status", federation.directory)
    rows = [line.split() for line in result.stdout.splitlines() if line.startswith("north ")]
    return int(rows[0][-3]) if rows and rows[0][-3].isdigit() else 0


def check_large_region(arguments, work_directory):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    federation = Federation(
        arguments.product,
        work_directory,
        'name = "large"\nrecord_count = 20\n[model]\ndimension = 4096\n[schedule]\nstart_paused = true\n'
        f'[national]\nreplicas = 1\n[[regions]]\nid = "north"\nreplicas = 1\nsites = {arguments.site_count}\n',
    )
    if arguments.control:
        federation.environments[REPLICA_ID] = LARGE_HEAP_ENVIRONMENT
    federation.start_processes(*federation.list_servers())
    federation.require_version(0)
    site_ids = federation.site_groups.pop("sites")
    step_size = SITES_PER_PROCESS * PROCESSES_PER_STEP
    for first_index in range(0, len(site_ids), step_size):
        started_count = min(first_index + step_size, len(site_ids))
        for index in range(first_index, started_count, SITES_PER_PROCESS):
            federation.start_process(*site_ids[index : index + SITES_PER_PROCESS], name=f"sites-{index}")
        require_within(
            lambda: (
                federation.count_log_lines(
                    [name for name in federation.processes if name.startswith("sites-")], "started in region"
                )
                >= started_count
                or federation.list_exited(federation.processes)
            ),
            400,
            f"{started_count} sites start",
            2,
        )
        is_decided = wait_until(
            lambda: federation.list_exited([REPLICA_ID]) or count_connected_sites(federation) >= started_count, 300, 5
        )
        if federation.list_out_of_memory([REPLICA_ID]):
            return False, f"the regional replica exited with OutOfMemoryError after {started_count} sites had started"
        require_condition(not federation.list_exited(federation.processes), "a process exited for another reason")
        pause_count = federation.count_log_lines([REPLICA_ID], "MarkSweepCompact")
        if not is_decided:
            require_condition(pause_count >= 10, f"{started_count} sites did not connect, with {pause_count} GC pauses")
            return False, (
                f"{count_connected_sites(federation)} of {started_count} sites are connected after 300 s,"
                f" and the regional replica logged {pause_count} pauses for full collections"
            )
        log_message(f"{started_count} sites are connected; {pause_count} pauses for full collections")
    return True, f"all {len(site_ids)} sites are connected, and no replica exited"


run_scenario(check_large_region, 1800, add_arguments)
