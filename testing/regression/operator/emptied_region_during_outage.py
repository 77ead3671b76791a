"""P1: while any region is down, an emptied region's copies are not replaced, so one more region's loss loses versions.

Region b loses its disk and restarts while region a is down. After --wait-s, the national replica and region c lose
their disks, and region a returns with its own. In the control, region a keeps running.
"""

import time

from operator_federation import Federation, describe_result, get_file_name

from harness.scenario import log_message, require_within, run_scenario

REPLICA_IDS = {region_id: f"{region_id}-replica-0" for region_id in "abc"}
TOML = (
    'name = "trial"\nrecord_count = 20\n[model]\ndimension = 4000\n[privacy]\nplanned_rounds = 2000\n'
    '[schedule]\nperiod = "2s"\ndeadline = "30s"\ngrace = "10s"\n[national]\nreplicas = 1\n'
) + "".join(f'[[regions]]\nid = "{region_id}"\nreplicas = 1\nsites = 8\n' for region_id in REPLICA_IDS)


def add_arguments(parser):
    parser.add_argument("--wait-s", type=int, default=50)
    parser.add_argument("--with-control-first", action="store_true", help="first empty region b while a runs")


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory)
    federation.initialize_nodes(TOML)
    holder_ids = federation.list_nodes("keyholder*")
    federation.start_processes("national-0", *REPLICA_IDS.values(), *holder_ids, "sites")
    federation.require_version(8)
    federation.pause_training()
    federation.kill_processes("sites")
    numbers = range(1, federation.get_latest_number() + 1)
    names = {number: get_file_name(federation.fetch_version(number)["artifacts"]["manifest"]) for number in numbers}

    def list_copies():
        return {
            number: "".join(
                region_id
                for region_id, node_id in REPLICA_IDS.items()
                if (federation.get_data_directory(node_id) / "payloads" / name).exists()
            )
            for number, name in names.items()
        }

    require_within(lambda: all(len(ids) >= 2 for ids in list_copies().values()), 60, "two copies of each version")
    time.sleep(6)
    log_message("regions with each manifest:", list_copies())

    def empty_region():
        federation.kill_processes(REPLICA_IDS["b"])
        federation.delete_data(REPLICA_IDS["b"])
        federation.start_processes(REPLICA_IDS["b"])
        require_within(lambda: federation.fetch_version(numbers[-1], REPLICA_IDS["b"]), 90, "region b has the records")
        log_message("region b is back")

    if arguments.with_control_first:
        empty_region()
        require_within(lambda: all(len(ids) >= 2 for ids in list_copies().values()), 60, "the repair while a runs")
        log_message("control, with region a running:", list_copies())
        time.sleep(3)
    if not arguments.control:
        federation.kill_processes(REPLICA_IDS["a"])
    empty_region()
    time.sleep(arguments.wait_s)
    log_message(f"{arguments.wait_s} s after region b returned:", list_copies())
    log_message("status:", federation.list_problems())

    federation.kill_processes("national-0", REPLICA_IDS["c"])
    federation.delete_data("national-0", REPLICA_IDS["c"])
    federation.start_processes("national-0", REPLICA_IDS["c"], *([] if arguments.control else [REPLICA_IDS["a"]]))
    federation.require_version(numbers[-1], 120)
    lost_numbers = [number for number in numbers if federation.fetch_path(f"{number}/weights")[0] != 200]
    log_message("audit:", describe_result(federation.run_audit()))
    log_message("status:", federation.list_problems())
    return not lost_numbers, f"of versions 1 to {numbers[-1]}, these have no weights: {lost_numbers}"


run_scenario(run_test, 600, add_arguments)
