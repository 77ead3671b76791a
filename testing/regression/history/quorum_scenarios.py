"""Scenarios for the key holders' checkpoint, their draining, and the restart of a majority."""

import shutil
import signal
import time

import faults
from scenarios import delete_backups, join_threads, register_scenario, start_faults, start_thread, wait_for_progress

from cluster import wait_until
from harness.scenario import send_request

KEY_HOLDER_METRICS_PORT = 9990
TRANSIENT_FAULT_WEIGHTS = {faults.pause_nodes: 1, faults.partition_nodes: 2, faults.kill_site_at_release: 1}


def get_metrics_port(cluster, key_holder):
    return KEY_HOLDER_METRICS_PORT + cluster.key_holders.index(key_holder)


def start_key_holder(cluster, node):
    """Starts a key holder, and waits for its /readyz."""
    port = get_metrics_port(cluster, node)
    node.start("--metrics", str(port))
    seconds = wait_until(lambda: send_request(port, "/readyz", 1)[0] == 200, 180)
    cluster.record("ready", node=node.name, seconds=seconds)
    if seconds is None:
        cluster.record("problem", rule="C12 replica_not_ready", detail=f"{node.name} after 180 s")


def start_key_holders(cluster, nodes):
    join_threads([start_thread(cluster, start_key_holder, cluster, node) for node in nodes])


def copy_disks(cluster, nodes):
    """Takes a crash-consistent copy of each node's data directory, as a volume snapshot does."""
    for node in nodes:
        copy = cluster.work / "backups" / f"{node.name}.copy"
        shutil.rmtree(copy, ignore_errors=True)
        node.send_signal(signal.SIGSTOP)
        shutil.copytree(node.data, copy)
        node.send_signal(signal.SIGCONT)


def roll_back_disks(cluster, nodes):
    for node in nodes:
        node.wipe_disk()
        shutil.copytree(cluster.work / "backups" / f"{node.name}.copy", node.data, dirs_exist_ok=True)


def wait_for_replicas(cluster):
    return all(faults.wait_until_ready(cluster, node) for node in cluster.replicas)


def wait_for_round_step(cluster, rng):
    leader = cluster.find_leader("national", 30) or cluster.groups["national"][0]
    faults.wait_for_log_line(leader, rng.choice(["accepted", "sealed", "unmasking", "saved version"]), 20)


def restart_majorities(cluster, rng):
    """The leaders of both tiers and 2 key holders stay down, while the other replicas of both groups crash."""
    groups = ["national", rng.choice(cluster.regions)]
    absent = [cluster.find_leader(group) or cluster.groups[group][0] for group in groups]
    majorities = [node for group in groups for node in cluster.groups[group] if node not in absent]
    absent += rng.sample(cluster.key_holders, 2)
    with faults.lock_nodes(cluster, "restart_majorities", absent + majorities, blocking=True):
        wait_for_round_step(cluster, rng)
        faults.stop_nodes(absent + majorities)
        faults.start_nodes(majorities)
        is_recovered = wait_for_progress(cluster, "majorities restarted", round_count=2)
        faults.start_nodes(absent)
    return is_recovered


def restart_every_server(cluster, rng):
    """Every server crashes, 3 times. Each time, another replica of each group and 2 key holders stay down."""
    servers = cluster.replicas + cluster.key_holders
    with faults.lock_nodes(cluster, "restart_every_server", servers, blocking=True):
        for index in range(3):
            absent = [nodes[index] for nodes in cluster.groups.values()] + rng.sample(cluster.key_holders, 2)
            wait_for_round_step(cluster, rng)
            faults.stop_nodes(servers)
            faults.start_nodes([node for node in servers if node not in absent])
            if not (is_recovered := wait_for_progress(cluster, f"without replica {index}", round_count=2)):
                break
        faults.start_nodes(servers)
    return is_recovered


def restart_majority_beside_paused_leader(cluster, rng):
    """A paused leader resumes after its followers have restarted in a new epoch."""
    group = rng.choice(["national", "national", *cluster.regions])
    leader = cluster.find_leader(group) or cluster.groups[group][0]
    followers = [node for node in cluster.groups[group] if node is not leader]
    with faults.lock_nodes(cluster, "paused_leader", cluster.groups[group], blocking=True):
        wait_for_round_step(cluster, rng)
        leader.send_signal(signal.SIGSTOP)
        faults.stop_nodes(followers)
        faults.start_nodes(followers)
        is_recovered = wait_for_progress(cluster, f"{group} restarted beside a paused leader", round_count=2)
        leader.send_signal(signal.SIGCONT)
    return is_recovered


def roll_back_majority(cluster, rng):
    """A majority starts from old disks, 25 s before the only replica with the current one."""
    group = rng.choice(["national", rng.choice(cluster.regions)])
    nodes = cluster.groups[group]
    current = cluster.find_leader(group) or nodes[0]
    majority = [node for node in nodes if node is not current]
    copy_disks(cluster, majority)
    if not wait_for_progress(cluster, "after the disk copies", round_count=2):
        return False
    with faults.lock_nodes(cluster, "roll_back_majority", nodes, blocking=True):
        wait_for_round_step(cluster, rng)
        faults.stop_nodes(nodes)
        roll_back_disks(cluster, majority)
        faults.start_nodes(majority)
        time.sleep(25)
        current.start()
    return True


def lose_national_and_key_holder_disks(cluster, rng):
    """All national disks and one key holder's are old or empty, and another key holder's is empty, at once."""
    national, (old_holder, empty_holder) = cluster.groups["national"], rng.sample(cluster.key_holders, 2)
    old_nodes = [old_holder, *rng.sample(national, rng.choice([0, 2, 3]))]
    nodes = [*national, old_holder, empty_holder]
    copy_disks(cluster, old_nodes)
    if not wait_for_progress(cluster, "after the disk copies", round_count=2):
        return False
    with faults.lock_nodes(cluster, "lose_group", nodes, blocking=True, old=[node.name for node in old_nodes]):
        wait_for_round_step(cluster, rng)
        faults.stop_nodes(nodes)
        cluster.record("group_lost", group="national", variant="with_key_holders")
        for node in nodes:
            node.wipe_disk()
        roll_back_disks(cluster, old_nodes)
        faults.start_nodes(national)
        start_key_holders(cluster, [old_holder, empty_holder])
    delete_backups(cluster, "national")
    return True


def empty_key_holders(cluster, rng):
    """Two key holders lose their disks during other faults."""
    threads = start_faults(cluster, rng, 2, TRANSIENT_FAULT_WEIGHTS)
    with faults.lock_nodes(cluster, "wipe", rng.sample(cluster.key_holders, 2), blocking=True) as nodes:
        wait_for_round_step(cluster, rng)
        faults.stop_nodes(nodes)
        for node in nodes:
            node.wipe_disk()
        start_key_holders(cluster, nodes)
    join_threads(threads)
    return True


def drain_key_holders(cluster, rng):
    """A rolling restart of 4 key holders, during which every round must be saved with every site."""
    first_round = cluster.observer.latest_round["round"] + 1
    with faults.lock_nodes(cluster, "drain", rng.sample(cluster.key_holders, 4), blocking=True) as nodes:
        for node in nodes:
            node.stop(signal.SIGTERM)
            start_key_holder(cluster, node)
    is_recovered = wait_for_progress(cluster, "drained", round_count=2)
    last_round = cluster.observer.latest_round["round"]
    cluster.record("tolerated_fault", label="drain", first_round=first_round, last_round=last_round)
    return is_recovered


def drain_key_holders_while_paused(cluster, rng):
    """A rolling restart of 3 key holders must not wait for a round that does not open."""
    with cluster.operator_lock, faults.lock_nodes(cluster, "drain", rng.sample(cluster.key_holders, 3), True) as nodes:
        cluster.run_command("pause", cluster.root)
        for node in nodes:
            node.stop(signal.SIGTERM)
            start_key_holder(cluster, node)
        cluster.run_command("resume", cluster.root)
    return True


def reseed_key_holders(cluster, rng):
    """Four key holders and the national group lose their disks. Only the root's order continues."""
    nodes = [*cluster.groups["national"], *(holders := rng.sample(cluster.key_holders, 4))]
    with faults.lock_nodes(cluster, "lose_group", nodes, blocking=True, variant="reseed"):
        wait_for_round_step(cluster, rng)
        faults.stop_nodes(nodes)
        cluster.record("group_lost", group="national", variant="reseed")
        for node in nodes:
            node.wipe_disk()
        start = cluster.get_time()
        faults.start_nodes(nodes)
        time.sleep(25)
        cluster.record("unrecovered", start=start)
        cluster.run_command("status", cluster.root)
        status, output = cluster.run_command("reseed", cluster.root, "--root-key", cluster.root / "root.key")
        if status:
            cluster.record("problem", rule="O9 reseed_failed", detail=output)
        for node in holders:
            cluster.record("ready", node=node.name, seconds=0)
    delete_backups(cluster, "national")
    return True


def fail_key_holder_disks(cluster, rng):
    """Two key holders cannot write. Rounds continue, and neither holder is ready."""
    with faults.lock_nodes(cluster, "fail_disks", rng.sample(cluster.key_holders, 2), blocking=True) as nodes:
        for node in nodes:
            node.stop(signal.SIGTERM)
            start_key_holder(cluster, node)
        for node in nodes:
            node.data.rename(node.data.with_name("data.detached"))
            node.data.touch()
        is_recovered = wait_for_progress(cluster, "failed disks", round_count=3)
        for node in nodes:
            if send_request(get_metrics_port(cluster, node), "/readyz", 2)[0] == 200:
                cluster.record("problem", rule="O10 ready_with_failed_disk", detail=node.name)
        if "Healthy" in cluster.run_command("status", cluster.root)[1]:
            cluster.record("problem", rule="O10 ready_with_failed_disk", detail="status")
        for node in nodes:
            node.data.unlink()
            node.data.with_name("data.detached").rename(node.data)
        for node in nodes:
            start_key_holder(cluster, node)  # It still runs, so this only waits until it is ready again.
    return is_recovered


def run_steps(cluster, rng, end, steps):
    """Runs all the steps at least once."""
    while cluster.get_time() < end:
        for step in steps:
            if not wait_for_replicas(cluster):
                return
            if not step(cluster, rng) or not wait_for_progress(cluster, step.__name__, round_count=2):
                return


@register_scenario("majorities")
def run_majorities(cluster, rng, end):
    """Majorities restart without their leaders, from current and from old disks."""
    steps = [restart_majorities, restart_majority_beside_paused_leader, roll_back_majority, restart_every_server]
    run_steps(cluster, rng, end, steps)


@register_scenario("key_holders")
def run_key_holders(cluster, rng, end):
    """Key holders lose their disks, alone and together with the national group, and drain."""
    steps = [
        fail_key_holder_disks,
        lose_national_and_key_holder_disks,
        empty_key_holders,
        drain_key_holders,
        drain_key_holders_while_paused,
        reseed_key_holders,
    ]
    run_steps(cluster, rng, end, steps)
