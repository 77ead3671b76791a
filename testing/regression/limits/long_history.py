"""F9, P8: a federation with five years of versions works under the launcher's own heaps.

It measures a round, a restart of each role and the live heaps, generates the history with HistoryGenerator, and
measures again. It then empties a replica of each tier and a key holder, takes backups, and recovers the national tier
from empty disks. PRODUCT must be a checkout whose tests are compiled. It needs about 8 GB of disk.
"""

import statistics
import subprocess
import time

from limits_federation import Federation

from harness.scenario import log_message, require_condition, require_within, run_scenario

ROUND_COUNT = 60
TIMEOUT_S = 3600
MAX_ROUND_RATIO = 1.5
MAX_RESTART_RATIO = 3
HOLDER_ID = "keyholder-0"


def add_arguments(parser):
    parser.add_argument("--version-count", type=int, default=131_400)
    parser.add_argument("--region-count", type=int, default=1)


def measure_round(federation):
    """Returns the median seconds between two versions, after as many rounds of warm-up."""
    number = federation.require_version(0, TIMEOUT_S)["version"]
    require_within(lambda: federation.run_command("resume", federation.directory).returncode == 0, TIMEOUT_S, "resume")
    number = federation.require_version(number + ROUND_COUNT, TIMEOUT_S)["version"]
    durations = []
    for _ in range(ROUND_COUNT // 5):
        start = time.monotonic()
        next_number = federation.require_version(number + 5)["version"]
        durations.append((time.monotonic() - start) / (next_number - number))
        number = next_number
    federation.run_checked("pause", federation.directory)
    time.sleep(5)
    return statistics.median(durations)


def measure_restart(federation, node_id, is_emptied=False):
    federation.stop_processes(node_id)
    if is_emptied:
        federation.delete_data(node_id)
    start = time.monotonic()
    federation.start_processes(node_id)
    federation.wait_until_ready(node_id, TIMEOUT_S)
    return time.monotonic() - start


def measure_figures(federation, node_ids):
    figures = {"round (s)": measure_round(federation)}
    for node_id in node_ids:
        figures[f"heap of {node_id} (MB)"] = federation.measure_heap(node_id)
    for node_id in node_ids:
        figures[f"restart of {node_id} (s)"] = statistics.median(measure_restart(federation, node_id) for _ in range(3))
    log_message({name: round(value, 2) for name, value in figures.items()})
    return figures


def check_recovery(federation, node_ids):
    number = federation.get_latest_number()
    for node_id in node_ids:
        log_message(f"emptied {node_id}: ready after {measure_restart(federation, node_id, is_emptied=True):.0f} s")
    for node_id in node_ids[:2]:
        start = time.monotonic()
        repository = federation.work_directory / f"backup-{node_id}"
        federation.run_checked("backup", federation.get_node_directory(node_id), repository, timeout_s=TIMEOUT_S)
        log_message(f"backup of {node_id}: {time.monotonic() - start:.0f} s")
        subprocess.run(["rm", "-rf", repository], check=True)
    federation.stop_processes(*federation.national_ids)
    federation.delete_data(*federation.national_ids)
    start = time.monotonic()
    federation.start_processes(*federation.national_ids)
    recovered_number = federation.require_version(number, TIMEOUT_S)["version"]
    log_message(f"national recovery: {time.monotonic() - start:.0f} s")
    require_condition(recovered_number == number, "the recovery added a record of lost versions")
    log_message(f"round after the recovery: {measure_round(federation):.2f} s")


def check_long_history(arguments, work_directory):
    toml = (
        'name = "history"\nrecord_count = 20\n[model]\ndimension = 4000\n'
        '[privacy]\nplanned_rounds = 200000\n[schedule]\nperiod = "0s"\n[national]\nreplicas = 3\n'
    )
    for index in range(arguments.region_count):
        toml += f'[[regions]]\nid = "r{index}"\nreplicas = {1 if index else 3}\nsites = 8\n'
    federation = Federation(arguments.product, work_directory, toml)
    federation.update_policy(*federation.site_groups["sites"], training_duration="10ms")
    node_ids = ["r0-replica-0", "national-0", HOLDER_ID]
    federation.start_all_nodes()
    federation.require_version(1)
    federation.run_checked("pause", federation.directory)
    time.sleep(5)
    federation.append_versions(0, 0, TIMEOUT_S)
    before = measure_figures(federation, node_ids)
    federation.append_versions(0 if arguments.control else arguments.version_count, 0, TIMEOUT_S)
    log_message(f"started with {federation.require_version(0, TIMEOUT_S)['version']} versions")
    after = measure_figures(federation, node_ids)
    for node_id in node_ids[:2]:
        require_condition(federation.fetch_path("1/weights", node_id, 60)[0] == 200, f"{node_id} serves version 1")
    check_recovery(federation, node_ids)
    limits = {name: MAX_ROUND_RATIO if "round" in name else MAX_RESTART_RATIO for name in before if "heap" not in name}
    ratios = {name: round(after[name] / before[name], 2) for name in limits}
    return all(ratios[name] <= limit for name, limit in limits.items()), f"ratios with the history: {ratios}"


run_scenario(check_long_history, 6 * TIMEOUT_S, add_arguments)
