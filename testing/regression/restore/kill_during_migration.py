"""O11: kills a site, a regional and a national replica at each disk operation of their first start after an upgrade.

The earlier release is killed in the middle of a round. The control upgrades without further kills.
"""

import re
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path

from operations import copy_disk, install_old_disk, read_ledger

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

SITE_ID = "north-site-0"
SERVER_IDS = ["national-0", "north-replica-0"]


def read_releases(data_directory):
    with closing(sqlite3.connect(f"file:{data_directory}/ledger.db?mode=ro", uri=True)) as database:
        return (
            database.execute("PRAGMA user_version").fetchone()[0],
            database.execute("SELECT round, total_spent, header FROM releases ORDER BY round").fetchall(),
        )


def start_with_kill(federation, node_id, index):
    federation.start_processes(
        node_id,
        prefix=[
            "env",
            f"LD_PRELOAD={federation.work_directory}/kill.so",
            f"KILL_INDEX={index}",
            f"KILL_DIRECTORY={federation.get_data_directory(node_id)}",
            *["KILL_ON_WRITES=1"] * (node_id == SITE_ID),
        ],
    )


def get_kill_point(federation, node_id):
    return re.findall("KILLED before .*", federation.read_log(node_id))[-1][:100]


def wait_for_site(federation):
    """Returns whether the site has opened its ledger, and is still running."""
    data_directory = federation.get_data_directory(SITE_ID)
    process = federation.processes[SITE_ID]
    offset = len(federation.read_log(SITE_ID))
    wait_until(
        lambda: (
            process.poll() is not None
            or (SITE_ID + " - " in federation.read_log(SITE_ID)[offset:] and (data_directory / "spend.hwm").exists())
        ),
        30,
        0.1,
    )
    time.sleep(0.7)
    return process.poll() is None


def check_ledger_kills(federation, expected_rows, failures):
    for index in range(1, 200):
        install_old_disk(federation, SITE_ID)
        start_with_kill(federation, SITE_ID, index)
        if wait_for_site(federation):
            federation.kill_processes(SITE_ID)
            break
        federation.start_processes(SITE_ID)
        is_running = wait_for_site(federation)
        federation.kill_processes(SITE_ID)
        holds = is_running and read_releases(federation.get_data_directory(SITE_ID)) == (
            3,
            expected_rows,
        )
        log_message(f"{SITE_ID} {index}: {get_kill_point(federation, SITE_ID)}: {holds}")
        if not holds:
            failures.append((SITE_ID, index))
            log_message(federation.read_log(SITE_ID).splitlines()[-1])
    return index - 1


def check_replica_kills(federation, node_id, version, history, failures):
    other_id = next(each for each in SERVER_IDS if each != node_id)
    for index in range(1, 30):
        for each in SERVER_IDS:
            install_old_disk(federation, each)
        federation.start_processes(other_id)
        start_with_kill(federation, node_id, index)
        if not wait_until(lambda: federation.processes[node_id].poll() is not None, 20, 0.1):
            federation.kill_processes(*SERVER_IDS)
            return index - 1
        federation.start_processes(node_id)
        holds = all(
            federation.wait_for_version(version, 60, each) and federation.hash_history(version, each) == history
            for each in SERVER_IDS
        )
        log_message(f"{node_id} {index}: {get_kill_point(federation, node_id)}: {holds}")
        if not holds:
            failures.append((node_id, index))
            log_message(federation.read_log(node_id).splitlines()[-1])
        federation.kill_processes(*SERVER_IDS)
    return index


def run_test(arguments, work_directory):
    subprocess.run(
        [
            "gcc",
            "-shared",
            "-fPIC",
            "-o",
            work_directory / "kill.so",
            Path(__file__).with_name("kill_at_write.c"),
            "-ldl",
        ],
        check=True,
    )
    federation = Federation(arguments.old, work_directory, build_toml(national_replicas=1, dimension=1024, period="5s"))
    site_ids = federation.list_nodes("*-site-*")
    site_data = federation.get_data_directory(SITE_ID)
    federation.start_all_nodes()
    federation.require_version(3)
    history = federation.hash_history(3)
    row_count = len(read_releases(site_data)[1])
    require_condition(
        wait_until(lambda: len(read_releases(site_data)[1]) > row_count, 60, 0.003),
        "no new release",
    )
    time.sleep(arguments.delay)
    federation.kill_processes(*federation.processes)
    for node_id in [SITE_ID, *SERVER_IDS]:
        copy_disk(federation, node_id)
    old_rows = {each: read_releases(federation.get_data_directory(each))[1] for each in site_ids}
    log_message(f"killed with {[len(rows) for rows in old_rows.values()]} releases")
    federation.product = arguments.product
    with open(federation.get_node_directory(SITE_ID) / "policy.toml", "a") as policy:
        policy.write('\ntraining_duration = "100ms"\n')
    failures, kill_counts = [], []
    if not arguments.control:
        if arguments.part != "replica":
            kill_counts.append(check_ledger_kills(federation, old_rows[SITE_ID], failures))
        if arguments.part != "ledger":
            kill_counts += [check_replica_kills(federation, each, 3, history, failures) for each in SERVER_IDS]
    for node_id in [SITE_ID, *SERVER_IDS]:
        install_old_disk(federation, node_id)
    federation.start_all_nodes()
    if not federation.wait_for_version(7):
        return False, f"training did not continue after the upgrade; failures: {failures}"
    federation.pause_training()
    audit = federation.run_audit()
    log_message(describe_result(audit))
    log_message(federation.run_command("status", federation.directory).stdout[-700:])
    for site_id, rows in old_rows.items():
        ledger = read_ledger(federation, site_id)
        new_rows = read_releases(federation.get_data_directory(site_id))[1]
        if new_rows[: len(rows)] != rows or ledger["doubts"] or len({row[0] for row in new_rows}) != len(new_rows):
            failures.append((site_id, ledger))
    holds = not failures and audit.returncode == 0 and federation.hash_history(3) == history
    return holds, f"kill points: {kill_counts}; failures: {failures}; audit exit {audit.returncode}"


def add_arguments(parser):
    parser.add_argument("--old", type=lambda text: Path(text).resolve(), required=True, help="the earlier release")
    parser.add_argument("--part", choices=["ledger", "replica"])
    parser.add_argument("--delay", type=float, default=0, help="seconds from a recorded release to the first kill")


run_scenario(run_test, 1200, add_arguments)
