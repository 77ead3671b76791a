"""Random faults and operator actions within the documented limits. Each fault ends before its function returns."""

import os
import re
import shutil
import signal
import time
from contextlib import contextmanager, suppress

from observe import compute_hash
from signatures import parse_message

from cluster import create_model, wait_until
from harness.plan import state_plan

KEY_SUM_SIZE = 8272


@contextmanager
def lock_nodes(cluster, name, nodes, blocking=False, **details):
    """Yields those of the nodes that no other fault uses, and records the fault's interval."""
    locked = [node for node in sorted(nodes, key=lambda node: node.name) if node.fault_lock.acquire(blocking)]
    event = cluster.record("fault", name=name, nodes=[node.name for node in locked], **details) if locked else {}
    try:
        yield locked
    finally:
        event["end"] = cluster.get_time()
        for node in locked:
            node.fault_lock.release()


@contextmanager
def apply_partition(cluster, mode, matches, port_kinds=("api", "raft"), **details):
    event = cluster.record("fault", name="partition", mode=mode, port_kinds=port_kinds, **details)
    cluster.set_partition(id(event), mode, matches, port_kinds)
    try:
        yield
    finally:
        cluster.set_partition(id(event))
        event["end"] = cluster.get_time()


def stop_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGSTOP)  # All nodes fail at the same time.
    for node in nodes:
        node.stop()


def start_nodes(nodes):
    for node in nodes:
        node.start()


def choose_replica(cluster, rng):
    group = rng.choice(["national", "national", *cluster.groups])
    return rng.random() < 0.7 and cluster.find_leader(group) or rng.choice(cluster.groups[group])


def choose_nodes(cluster, rng):
    draw = rng.random()
    if draw < 0.5:
        return [choose_replica(cluster, rng)]
    if draw < 0.7:
        group = cluster.groups[rng.choice(["national", *cluster.groups])]
        return rng.sample(group, rng.randint(min(2, len(group)), len(group)))
    if draw < 0.85:
        return rng.sample(cluster.key_holders, rng.randint(1, 3))
    return rng.sample(cluster.site_nodes, rng.randint(1, 3))


def wait_until_ready(cluster, node, timeout=180):
    last_number = cluster.observer.latest_number - 1
    seconds = wait_until(node.is_ready, timeout)
    cluster.record("ready", node=node.name, seconds=seconds)
    if seconds is None:
        cluster.record("problem", rule="C12 replica_not_ready", detail=f"{node.name} after {timeout} s")
    elif node.group == "national":
        with node.disk_lock, suppress(OSError):
            cluster.record(
                "disk_scan",
                node=node.name,
                missing=cluster.observer.list_missing_files(node, last_number),
            )
    return seconds is not None


def kill_nodes(cluster, rng):
    is_graceful = rng.random() < 0.2
    with lock_nodes(cluster, "terminate" if is_graceful else "kill", choose_nodes(cluster, rng)) as nodes:
        for node in nodes if is_graceful else ():
            node.stop(signal.SIGTERM)
        stop_nodes(nodes)
        time.sleep(rng.choice([0, 0, 1, 3, 10]))
        start_nodes(nodes)
        if rng.random() < 0.25:  # A second crash, during the start-up.
            time.sleep(rng.uniform(2, 7))
            stop_nodes(nodes[:1])
            start_nodes(nodes)


def pause_nodes(cluster, rng, targets=None, seconds=None):
    seconds = seconds or rng.choice([0.5, 1.2, 2, 3, 5, 8, 16])
    with lock_nodes(cluster, "pause", targets or choose_nodes(cluster, rng), seconds=seconds) as nodes:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for node in nodes:
            node.send_signal(signal.SIGCONT)


def create_partition_shapes(cluster, rng, node):
    """Returns predicates of (client name, server name) around one replica."""
    name, group = node.name, {peer.name for peer in cluster.groups[node.group]}
    peer, region = rng.choice(sorted(group - {name}) or [name]), rng.choice(cluster.regions)
    links = {(client, server) for client in cluster.nodes for server in cluster.nodes if rng.random() < 0.25}
    holders = {holder.name for holder in rng.sample(cluster.key_holders, 3)}
    return {
        "isolated": lambda client, server: name in (client, server),
        "from_peers": lambda client, server: name in (client, server) and {client, server} <= group,
        "from_other_groups": lambda client, server: name in (client, server) and not {client, server} <= group,
        "from_one_peer": lambda client, server: {client, server} == {name, peer},
        "outbound": lambda client, server: client == name,
        "inbound": lambda client, server: server == name,
        "outbound_to_one_peer": lambda client, server: (client, server) == (name, peer),
        "inbound_from_peers": lambda client, server: client in group and server == name,
        "from_three_key_holders": lambda client, server: client == name and server in holders,
        "children_reach_one_peer": lambda client, server: client not in group and server in group - {peer},
        "from_one_region": lambda client, server: (
            name in (client, server) and not {client, server} <= group and f"{region}-replica" in client + server
        ),
        "group_outbound": lambda client, server: client in group and server not in group,
        "group_inbound": lambda client, server: client not in group and server in group,
        "three_sites": lambda client, server: client in (f"{region}-sites-1", f"{region}-sites-2"),
        "random_links": lambda client, server: (client, server) in links,
    }


def partition_nodes(cluster, rng):
    node = choose_replica(cluster, rng)
    shape, matches = rng.choice(list(create_partition_shapes(cluster, rng, node).items()))
    mode = rng.choice(["drop", "drop", "drop", "drop_requests", "drop_replies", "reset", "reset", "lossy", "slow"])
    port_kinds, seconds = (
        rng.choice([("api", "raft")] * 4 + [("api",), ("raft",)]),
        rng.choice([1.5, 3, 5, 8, 16]),
    )
    with apply_partition(cluster, mode, matches, port_kinds, nodes=[node.name], shape=shape, seconds=seconds):
        time.sleep(seconds)


def wait_for_release(node, timeout):
    previous = set((node.data / "outbox").glob("*.payload"))
    return wait_until(lambda: set((node.data / "outbox").glob("*.payload")) - previous, timeout, 0.003)


def delay_upload(cluster, rng):
    """Partitions a site from the time when it has a release until later rounds run."""
    node = rng.choice([node for node in cluster.site_nodes if len(node.directories) < 3] or cluster.site_nodes)
    wait_for_release(node, 10)
    time.sleep(rng.uniform(0.2, 0.6))
    with apply_partition(
        cluster,
        rng.choice(["drop", "drop_replies"]),
        lambda client, _: client == node.name,
        nodes=[node.name],
        shape="late_upload",
    ):
        time.sleep(rng.uniform(4, 8))


def kill_site_at_release(cluster, rng):
    with lock_nodes(cluster, "kill_site_at_release", [rng.choice(cluster.site_nodes)]) as nodes:
        for node in nodes * 2:
            wait_for_release(node, 18)
            time.sleep(rng.choice([0, 0.005, 0.02, 0.3, 0.45, 0.6]))
            node.stop()
            node.start()


def create_backup(cluster, directory):
    with cluster.backup_locks[directory]:
        return cluster.run_command("backup", directory, cluster.work / "backups" / directory.name, timeout=90)[0] == 0


def list_snapshots(cluster, directory):
    return sorted(path.name for path in (cluster.work / "backups" / directory.name).glob("snapshots/2*"))


def restore_backup(cluster, rng, directory):
    with cluster.backup_locks[directory]:
        snapshots = list_snapshots(cluster, directory)
        if snapshots:
            status, output = cluster.run_command(
                "restore",
                directory,
                cluster.work / "backups" / directory.name,
                "--snapshot",
                rng.choice([snapshots[-1], rng.choice(snapshots)]),
            )
            if status:
                cluster.record("problem", rule="O9 restore_failed", detail=output)


def back_up_node(cluster, rng):
    node = rng.choice([choose_replica(cluster, rng), rng.choice(cluster.replicas), rng.choice(cluster.site_nodes)])
    with lock_nodes(cluster, "backup", [node]) as nodes:
        if nodes:
            create_backup(cluster, node.directories[0])


def lose_disk(cluster, rng, node=None):
    """Wipes or rolls back a replica. Only a minority of its group is in that state, until it is ready."""
    node = node or choose_replica(cluster, rng)
    copy = cluster.work / "backups" / f"{node.name}.copy"
    source = rng.choice(
        ["empty"] + ["copy"] * copy.exists() + ["backup"] * 2 * bool(list_snapshots(cluster, node.directories[0]))
    )
    if not cluster.disk_permits[node.group].acquire(blocking=False):
        return
    with lock_nodes(cluster, "wipe" if source == "empty" else "rollback", [node], source=source) as nodes:
        if nodes:
            node.stop()
            if source == "empty":
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(node.data, copy)
            node.wipe_disk()
            if source == "copy":
                shutil.copytree(copy, node.data, dirs_exist_ok=True)
            elif source == "backup":
                restore_backup(cluster, rng, node.directories[0])
            node.start()
    if not nodes or wait_until_ready(cluster, node):
        cluster.disk_permits[node.group].release()


def lose_ledger(cluster, rng):
    node, variant = (
        rng.choice(cluster.site_nodes),
        rng.choice(["empty", "backup", "backup", "database_only", "mark_only"]),
    )
    with lock_nodes(cluster, "lose_ledger", [node], variant=variant) as nodes:
        if nodes:
            if rng.random() < 0.5:
                wait_for_release(node, 10)
                time.sleep(rng.uniform(0.3, 0.6))
            node.stop()
            if variant == "mark_only":
                (node.data / "spend.hwm").unlink(missing_ok=True)
            elif variant == "database_only":
                cluster.record("disk_lost", node=node.directories[0].name)
                for file in node.data.glob("ledger.db*"):
                    file.unlink()
            else:
                node.wipe_disk(node.directories[:2])
            if variant == "backup" or variant == "database_only" and rng.random() < 0.5:
                restore_backup(cluster, rng, node.directories[0])
            # As recovery.md says. Only a federation with tasks has record files.
            for directory in node.directories[:2] if cluster.has_tasks and variant in ("empty", "backup") else ():
                cluster.run_command("records", "import", directory)
            node.start()


def damage_files(cluster, rng):
    """Deletes cache/, or deletes or corrupts files of one replica. No file is ever damaged twice."""
    node, variant = (
        choose_replica(cluster, rng),
        rng.choice(["delete_cache", "corrupt_cache", "delete", "corrupt"]),
    )
    if not cluster.disk_permits[node.group].acquire(blocking=False):
        return
    with lock_nodes(cluster, "damage_files", [node], variant=variant) as nodes, suppress(OSError):
        if nodes and variant == "delete_cache":
            shutil.rmtree(node.data / "cache")
        elif nodes:
            directory = node.data / ("cache/files" if variant == "corrupt_cache" else "payloads")
            names = sorted(set(os.listdir(directory)) - cluster.damaged_files)
            if variant != "corrupt_cache":
                names = [
                    name
                    for name in names
                    if all((peer.data / "payloads" / name).exists() for peer in cluster.groups[node.group])
                ]
            for name in rng.sample(names, min(4, len(names))):
                cluster.damaged_files.add(name)
                cluster.record("file_damaged", node=node.name, file=name, variant=variant)
                if variant == "delete":
                    (directory / name).unlink()
                else:
                    with open(directory / name, "r+b") as file:
                        file.seek(100)
                        file.write(b"corrupt!")
    cluster.disk_permits[node.group].release()


def restart_key_holders(cluster, rng):
    with lock_nodes(cluster, "restart_key_holders", cluster.key_holders) as nodes:
        for node in rng.sample(nodes, len(nodes)):
            node.stop()
            node.start()
            time.sleep(rng.uniform(0.5, 2.5))


def wait_for_key_sum(leader, timeout):
    """Returns once the leader has stored a new key sum, shortly before it commits the version's record."""

    def list_key_sums():
        return {name for name in os.listdir(leader.data / "payloads") if name.endswith(f"-{KEY_SUM_SIZE}")}

    with suppress(OSError):
        known = list_key_sums()
        wait_until(lambda: list_key_sums() - known, timeout, 0.003)


def wait_for_log_line(node, pattern, timeout):
    with open(node.log, errors="replace") as log:
        log.seek(0, os.SEEK_END)
        return wait_until(lambda: re.search(pattern, log.read()), timeout, 0.002)


def interrupt_step(cluster, rng):
    """Kills, pauses or partitions replicas or key holders directly after a step of a round."""
    group = rng.choice(["national", "national", "national", *cluster.regions])
    leader = cluster.find_leader(group) or cluster.groups[group][0]
    followers = rng.sample(
        [node for node in cluster.groups[group] if node is not leader],
        len(cluster.groups[group]) - 1,
    )
    step = rng.choice(
        ["opened", "accepted", "sealed", "unmasking", "key_sum", "saved version", "saved version"]
        if group == "national"
        else ["opened", r"\(3 so far", r"\(8 so far", "sealed", "summary delivered"]
    )
    targets = rng.choice(
        [[leader]] * 4
        + [
            followers,
            [leader] + followers[:1],
            [leader] + followers,
            rng.sample(cluster.key_holders, rng.randint(2, 3)),
        ]
    )
    action = rng.choice(["kill", "kill", "pause", "partition"])
    with lock_nodes(cluster, "interrupt_step", targets, step=step, action=action) as nodes:
        wait_for_key_sum(leader, 12) if step == "key_sum" else wait_for_log_line(leader, step, 12)
        time.sleep(rng.choice([0, 0, 0.003, 0.01, 0.03, 0.08]))
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        if action == "kill":
            stop_nodes(nodes)
            start_nodes(nodes)
            return
        names = {node.name for node in nodes} if action == "partition" else set()
        with apply_partition(
            cluster,
            "drop",
            lambda client, server: (client in names) != (server in names),
            nodes=sorted(names),
            shape="at_step",
        ):
            for node in nodes if names else ():
                node.send_signal(signal.SIGCONT)
            time.sleep(rng.uniform(1, 8))
        for node in nodes:
            node.send_signal(signal.SIGCONT)


def run_operator_action(cluster, rng):
    if not cluster.operator_lock.acquire(blocking=False):
        return
    try:
        action = rng.choice(["republish", "approve", "approve", "publish", "pause", "roster", "readmit"])
        number = rng.choice([cluster.observer.latest_number, rng.randint(1, max(1, cluster.observer.latest_number))])
        if action in ("republish", "approve"):
            cluster.run_command("model", action, cluster.root, number)
        elif action == "publish":
            (cluster.work / "supplied.safetensors").write_bytes(create_model(cluster.dimension, rng.random()))
            cluster.run_command("model", "publish", cluster.root, "supplied.safetensors")
        elif action == "pause":
            cluster.run_command("pause", cluster.root)
            time.sleep(rng.uniform(3, 15))
            wait_until(lambda: cluster.run_command("resume", cluster.root)[0] == 0, 200, 1)
        elif action == "readmit":
            cluster.run_command("readmit", cluster.root, rng.choice(cluster.sites))
        else:
            publish_roster(cluster, sign_roster(cluster, rng))
    finally:
        cluster.operator_lock.release()


def pause_training(cluster):
    """Returns once the round in progress has ended."""
    cluster.run_command("pause", cluster.root)
    wait_until(lambda: (leader := cluster.find_leader("national")) and leader.get_metric("round_phase") == 5, 30)
    time.sleep(2)


def sign_roster(cluster, rng, *options):
    """Returns the file of a draft whose period differs by a few milliseconds."""
    settings, roster_file = cluster.work / "federation.toml", cluster.work / f"roster-{cluster.get_time()}"
    period = f'period = "{cluster.period_s * 1000 + rng.randint(1, 200)}ms"'
    settings.write_text(state_plan(re.sub('period = ".*"', period, settings.read_text())))
    status, output = cluster.run_command(
        *("roster", "sign", "--root-key", cluster.root / "root.key", "--from", cluster.roster_file),
        *("--settings", settings, "-o", roster_file, *options),
    )
    if status:
        raise RuntimeError(output)
    return roster_file


def publish_roster(cluster, roster_file, revoked_site=None):
    """Repeats `roster publish` for up to 100 s, and returns whether it succeeded."""
    cluster.roster_file, content, statuses = roster_file, roster_file.read_bytes(), []
    roster_hash = compute_hash(parse_message(content)[1][0])
    cluster.record("roster_offered", hash=roster_hash, content=content.hex())

    def try_publication():
        statuses.append(cluster.run_command("roster", "publish", cluster.root, roster_file)[0])
        return statuses[-1] in (0, 2)

    wait_until(try_publication, 100, 1)
    if statuses[-1] == 0:
        cluster.record("roster_published", hash=roster_hash, revoked_site=revoked_site)
        cluster.revoked_sites.update([revoked_site] if revoked_site else [])
    return statuses[-1] == 0


def download_model(cluster, rng):
    start, target = cluster.get_time(), cluster.work / "tmp" / f"model-{rng.random()}"
    config = rng.choice([cluster.root, cluster.root / "nodes" / rng.choice(cluster.sites)])
    status = cluster.run_command("model", "get", config, "-o", target)[0]
    if target.exists() or not status:
        cluster.record(
            "file",
            start=start,
            node="model get",
            selector="latest",
            name="weights",
            status=200,
            etag=None,
            sha=compute_hash(target.read_bytes()),
        )
        target.unlink()


FAULT_WEIGHTS = {
    kill_nodes: 5,
    pause_nodes: 5,
    partition_nodes: 9,
    lose_disk: 6,
    delay_upload: 1.5,
    kill_site_at_release: 1,
    lose_ledger: 3,
    restart_key_holders: 0.3,
    interrupt_step: 6,
    damage_files: 2,
    back_up_node: 4,
    run_operator_action: 4,
    download_model: 1,
}
