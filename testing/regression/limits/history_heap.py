"""F9, P8: a regional replica survives the versions of two months (4,320 at the default period).

It runs small rounds back to back, without any fault, which takes 45 minutes or more. The control gives the
regional replica -Xmx1g. --path-length lengthens its data_directory, which each stored file's entry repeats, so that
fewer versions suffice: 3000 takes about 13 minutes.
"""

import time

from limits_federation import LARGE_HEAP_ENVIRONMENT, Federation

from harness.scenario import log_message, require_condition, run_scenario

REPLICA_ID = "north-replica-0"
STALL_TIMEOUT_S = 120


def add_arguments(parser):
    parser.add_argument("--version-count", type=int, default=4320)
    parser.add_argument("--path-length", type=int, default=0)


def check_history(arguments, work_directory):
    federation = Federation(
        arguments.product,
        work_directory,
        'name = "history"\nrecord_count = 20\n[model]\ndimension = 4000\n'
        '[privacy]\nplanned_rounds = 26000\n[schedule]\nperiod = "0s"\n'
        '[national]\nreplicas = 1\n[[regions]]\nid = "north"\nreplicas = 1\nsites = 8\n',
    )
    federation.update_policy(*federation.site_groups["sites"], training_duration="10ms")
    if arguments.path_length:
        with open(federation.get_node_directory(REPLICA_ID) / "node.toml", "a") as config:
            config.write(f"data_directory = '{'/'.join(['d' * 99] * (arguments.path_length // 100))}'\n")
    if arguments.control:
        federation.environments[REPLICA_ID] = LARGE_HEAP_ENVIRONMENT
    federation.start_all_nodes()
    federation.require_version(1)
    latest_number, progress_time = 1, time.monotonic()
    while latest_number < arguments.version_count:
        time.sleep(5)
        number = federation.get_latest_number()
        if number > latest_number:
            if number // 250 > latest_number // 250:
                log_message(f"version {number}")
            latest_number, progress_time = number, time.monotonic()
        if federation.list_out_of_memory([REPLICA_ID]):
            return False, f"the regional replica exited with OutOfMemoryError at version {latest_number}"
        require_condition(not federation.list_exited(federation.processes), "a process exited for another reason")
        if time.monotonic() - progress_time > STALL_TIMEOUT_S:
            return False, f"no version followed {latest_number} within {STALL_TIMEOUT_S} s"
    return True, f"{latest_number} versions were served, and no process exited"


run_scenario(check_history, 7200, add_arguments)
