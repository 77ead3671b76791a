"""Operations and observations that the restore scenarios share."""

import json
import shutil
import sqlite3
from contextlib import closing

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, wait_until


def create_federation(product, work_directory, period="1s", **options):
    federation = Federation(product, work_directory, build_toml(period=period, dimension=1024, **options))
    for site_id in federation.list_nodes("*-site-*"):
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('\ntraining_duration = "100ms"\n')
    return federation


def get_group(federation, node_id):
    return next(
        group
        for group in federation.get_status()["groups"]
        if any(replica["id"] == node_id for replica in group["replicas"])
    )


def log_status(federation, label):
    result = federation.run_command("status", federation.directory, "--json", "--timeout", "5")
    status = json.loads(result.stdout)
    replicas = [
        (each["id"], each["state"], each["term"], each["applied_index"])
        for group in status["groups"]
        for each in group["replicas"]
    ]
    latest = [federation.get_latest_number(replica[0], 4) for replica in replicas]
    exited = {name: process.poll() for name, process in federation.processes.items() if process.poll() is not None}
    log_message(
        f"{label}: status exit {result.returncode}, {replicas}, latest {latest}, exited {exited}, "
        f"problems {str(status['problems'])[:400]}"
    )


def wait_for_leader(federation, node_id, timeout_s=60):
    """Returns the leader of node_id's group once no replica is starting or down, or else after timeout_s."""
    group = {}

    def is_ready():
        group.update(get_group(federation, node_id))
        return group["leader"] and all(each["state"] in ("leader", "follower") for each in group["replicas"])

    wait_until(is_ready, timeout_s, 1)
    return group["leader"]


def restart_leaders_until_elected(federation, node_id):
    """Kills and restarts each other leader, one at a time, and returns whether node_id became the leader."""
    for _ in range(8):
        leader_id = wait_for_leader(federation, node_id, 30)
        if leader_id == node_id or not leader_id or federation.processes[node_id].poll() is not None:
            return leader_id == node_id
        federation.kill_processes(leader_id)
        federation.start_processes(leader_id)
    return False


def copy_disk(federation, node_id):
    shutil.copytree(federation.get_data_directory(node_id), federation.work_directory / f"old-{node_id}")


def install_old_disk(federation, node_id):
    shutil.rmtree(federation.get_data_directory(node_id))
    shutil.copytree(federation.work_directory / f"old-{node_id}", federation.get_data_directory(node_id))


def train_versions(federation, version_count):
    version = federation.get_latest_number()
    require_condition(version >= 0, "latest is unavailable")
    federation.run_checked("resume", federation.directory)
    federation.require_version(version + version_count, 400)
    return federation.pause_training()


def read_ledger(federation, site_id):
    """Returns the total, the last round, the reconciliation time and the open doubts, or None without a ledger."""
    try:
        with closing(
            sqlite3.connect(f"file:{federation.get_data_directory(site_id)}/ledger.db?mode=ro", uri=True)
        ) as database:
            total, last_round = database.execute("SELECT MAX(total_spent), MAX(round) FROM releases").fetchone()
            return {
                "total": total or 0,
                "round": last_round,
                "reconciled_at": database.execute("SELECT reconciled_at FROM site").fetchone()[0],
                "doubts": database.execute(
                    "SELECT first_round, last_round, max_total FROM doubts WHERE resolution IS NULL"
                ).fetchall(),
            }
    except (sqlite3.Error, TypeError):
        return None


def wait_for_reconciliation(federation, site_id, timeout_s=60):
    wait_until(lambda: (read_ledger(federation, site_id) or {}).get("reconciled_at"), timeout_s, 1)
    return read_ledger(federation, site_id)


def hash_records(federation, last_version, node_id):
    """Maps each version number to its record's hash, or to the HTTP status if that is not 200."""
    responses = {number: federation.fetch_path(str(number), node_id, 3) for number in range(last_version + 1)}
    return {
        number: json.loads(body)["hash"][:12] if status == 200 else status
        for number, (status, body) in responses.items()
    }
