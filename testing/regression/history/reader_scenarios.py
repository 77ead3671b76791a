"""A scenario in which readers are added and revoked while replicas restart with old and empty disks."""

import random
import shutil
import time

import faults
from quorum_scenarios import copy_disks, roll_back_disks
from scenarios import join_threads, register_scenario, start_faults, wait_for_progress

from cluster import wait_until

PATHS = ["/v1/models/0", "/v1/models/0/weights", "/v1/roster", "/v1/tasks"]
REPAIR_TIMEOUT_S = 90


def read_with_token(cluster, node, name, token):
    start, path = cluster.get_time(), random.choice(PATHS)
    status = cluster.send_read(node, path, 15, token=token)[0]
    cluster.record("token_read", start=start, node=node.name, reader=name, path=path, status=status)
    return status


def read_with_random_token(cluster, node, tokens):
    items = list(tokens.items())
    read_with_token(cluster, node, *random.choice(items + items[-1:] * len(items)))


def revoke_reader(cluster, name):
    cluster.record("revocation_started", reader=name)
    is_confirmed = not cluster.run_command("reader", "revoke", cluster.root, name, "--timeout", 5)[0]
    if is_confirmed:
        cluster.record("reader_revoked", reader=name)
    return is_confirmed


def replace_disks(cluster, nodes, is_empty):
    with faults.lock_nodes(cluster, "wipe" if is_empty else "rollback", nodes, blocking=True):
        faults.stop_nodes(nodes)
        for node in nodes if is_empty else ():
            node.wipe_disk()
        roll_back_disks(cluster, [] if is_empty else nodes)
        faults.start_nodes(nodes)


def run_revocation(cluster, rng, name, token, variant):
    """Revokes a reader that every replica and every copy of a disk knows as active."""
    group = "national" if variant == "national_group" else rng.choice(cluster.regions)
    nodes = (
        cluster.groups[group] if variant.endswith("group") else [rng.choice(each) for each in cluster.groups.values()]
    )
    copy_disks(cluster, nodes)
    if variant == "missed":  # Nobody repeats the command, so these replicas must get the change from the others.
        with faults.lock_nodes(cluster, "kill", nodes, blocking=True):
            faults.stop_nodes(nodes)
            if revoke_reader(cluster, name):
                cluster.record("problem", rule="A3 revocation_falsely_confirmed", detail=name)
            cluster.record("reader_revoked", reader=name)
            faults.start_nodes(nodes)
    elif not wait_until(lambda: revoke_reader(cluster, name), REPAIR_TIMEOUT_S):
        raise RuntimeError(f"the revocation of {name} was not confirmed")
    elif variant == "restart_all":
        with faults.lock_nodes(cluster, "kill", cluster.replicas, blocking=True):
            faults.stop_nodes(cluster.replicas)
            faults.start_nodes(cluster.replicas)
    elif variant == "isolated":
        nodes = nodes[-1:]
        with faults.apply_partition(cluster, "reset", lambda *link: nodes[0].name in link, nodes=[nodes[0].name]):
            replace_disks(cluster, nodes, is_empty=False)
            wait_until(lambda: read_with_token(cluster, nodes[0], name, token), 60)
    elif variant.endswith("group"):  # As recovery.md describes: one replica gets an old copy, and the others none.
        with faults.lock_nodes(cluster, "lose_group", nodes, blocking=True):
            faults.stop_nodes(nodes)
            cluster.record("group_lost", group=group, variant="backup")
            for node in nodes:
                node.wipe_disk()
            faults.restore_backup(cluster, rng, nodes[0].directories[0])
            faults.start_nodes(nodes)
    else:
        replace_disks(cluster, nodes, is_empty=variant == "empty")
    for node in cluster.replicas:
        faults.wait_until_ready(cluster, node)
        if wait_until(lambda: read_with_token(cluster, node, name, token) == 401, REPAIR_TIMEOUT_S) is None:
            cluster.record("problem", rule="A1 revocation_never_enforced", detail=f"{node.name} {name}")


@register_scenario("readers", requires_token=True)
def run_readers(cluster, rng, end):
    """Runs each variant once, and repeats until `end`. Every replica gets requests with every token all the time."""
    tokens = {"unknown": "nareva_" + "x" * 43, "observer": cluster.token}
    cluster.record("reader_added", reader="observer")
    for node in cluster.replicas:
        cluster.observer.start_job(0.05, read_with_random_token, cluster, node, tokens)
    while True:
        for variant in ("old", "missed", "empty", "regional_group", "national_group", "restart_all", "isolated"):
            name = f"reader-{len(tokens)}"
            token = cluster.add_reader(name)
            cluster.record("reader_added", reader=name)
            tokens[name] = token
            for nodes in cluster.groups.values() if variant.endswith("group") else ():
                shutil.rmtree(cluster.work / "backups" / nodes[0].name, ignore_errors=True)
                faults.create_backup(cluster, nodes[0].directories[0])
            time.sleep(1)
            run_revocation(cluster, rng, name, token, variant)
            join_threads(start_faults(cluster, rng, 1, {faults.pause_nodes: 1}))
            if not wait_for_progress(cluster, variant):
                return
        if cluster.get_time() >= end:
            return
