"""Scenarios. Each gets a running cluster, a random source and the time at which it must start no further fault."""

import functools
import operator
import random
import shutil
import signal
import threading
import time
import traceback
from contextlib import ExitStack

import faults

from cluster import wait_until

SCENARIOS = {}
STALL_TIMEOUT_S = 200


def register_scenario(name, **settings):
    def register(function):
        SCENARIOS[name] = (function, settings)
        return function

    return register


def act_as_operators(cluster):
    """Resumes after a pause for failed trainers, which paused site processes cause, and resolves doubts truthfully."""
    leader = cluster.find_leader("national")
    if leader and leader.get_metric("paused") and cluster.operator_lock.acquire(blocking=False):
        if leader.get_metric("paused"):
            cluster.record(
                "note",
                operator="resume",
                failure_evidence=leader.get_metric("trainer_failure_evidence"),
            )
            cluster.run_command("resume", cluster.root)
        cluster.operator_lock.release()
    lost = (
        {event["node"] for event in list(cluster.events) if event["kind"] == "disk_lost"}
        if any(cluster.observer.unresolved_doubts.values())
        else ()
    )

    def resolve_doubts(node):
        for directory in node.directories:
            if cluster.observer.unresolved_doubts.get(directory.name) and node.fault_lock.acquire(blocking=False):
                cluster.run_command(
                    "ledger",
                    directory,
                    "--accept-max-spend" if directory.name in lost else "--confirm-current",
                )
                cluster.observer.unresolved_doubts[directory.name] = None
                node.fault_lock.release()

    if any(cluster.observer.unresolved_doubts.values()):
        join_threads([start_thread(cluster, resolve_doubts, node) for node in cluster.site_nodes])


def start_thread(cluster, function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except Exception:
            cluster.record("problem", rule="harness_error", detail=traceback.format_exc())

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def join_threads(threads):
    for thread in threads:
        thread.join()


def wait_for_progress(cluster, label, site_count=None, round_count=1, timeout=STALL_TIMEOUT_S):
    """Records the time until the next round's version, and until one with site_count sites. Returns whether both came."""
    observer, site_count = cluster.observer, site_count or len(cluster.sites) - len(cluster.revoked_sites)
    previous = observer.latest_round["round"]
    first = wait_until(lambda: observer.latest_round["round"] > previous, timeout)
    complete = (
        None
        if first is None
        else wait_until(
            lambda: (
                observer.latest_round["round"] >= previous + round_count
                and observer.latest_round["site_count"] >= site_count
            ),
            timeout,
        )
    )
    cluster.record(
        "recovery",
        label=label,
        next_version_s=first,
        all_sites_s=None if complete is None else round(first + complete, 1),
        version=observer.latest_number,
        round=observer.latest_round["round"],
        timeout_s=timeout,
    )
    if complete is None:
        print(cluster.run_command("status", cluster.root)[1], flush=True)
    return complete is not None


def start_faults(cluster, rng, count, weights=faults.FAULT_WEIGHTS, max_delay_s=3):
    def run_fault(fault_rng):
        time.sleep(fault_rng.uniform(0, max_delay_s))
        fault_rng.choices(list(weights), list(weights.values()))[0](cluster, fault_rng)

    return [start_thread(cluster, run_fault, random.Random(rng.random())) for _ in range(count)]


@register_scenario("control")
def run_control(cluster, rng, end):
    """Readers and training without faults."""
    while cluster.get_time() < end and wait_for_progress(cluster, "control", round_count=5):
        pass


@register_scenario("bursts")
def run_bursts(cluster, rng, end):
    """1 to 6 overlapping faults, after which a version must have all sites."""
    while cluster.get_time() < end:
        join_threads(start_faults(cluster, rng, rng.randint(1, 6)))
        if not wait_for_progress(cluster, "burst", round_count=2):
            return


@register_scenario("continuous")
def run_continuous(cluster, rng, end, weights=faults.FAULT_WEIGHTS):
    """Three faults at all times, with a check of progress every 90 s."""
    while cluster.get_time() < end:
        threads, phase_end = [], min(end, cluster.get_time() + 90)
        while cluster.get_time() < phase_end:
            threads = [thread for thread in threads if thread.is_alive()]
            threads += start_faults(cluster, rng, 3 - len(threads), weights)
            time.sleep(0.2)
        join_threads(threads)
        if not wait_for_progress(cluster, "continuous", round_count=2):
            return


@register_scenario("tolerated")
def run_tolerated(cluster, rng, end):
    """One fault at a time, during which every round must be saved with every site (C4 to C9, C12)."""
    tolerated_shapes = [
        "isolated",
        "from_peers",
        "from_other_groups",
        "from_one_peer",
        "outbound",
        "inbound",
        "outbound_to_one_peer",
        "inbound_from_peers",
        "from_three_key_holders",
        "children_reach_one_peer",
        "from_one_region",
    ]
    while cluster.get_time() < end:
        if not all(faults.wait_until_ready(cluster, node) for node in cluster.replicas):
            return
        time.sleep(rng.uniform(0, 3 + cluster.period_s))
        node, first_round = (
            faults.choose_replica(cluster, rng),
            cluster.observer.latest_round["round"] + 1,
        )
        kind = rng.choice(["partition"] * 7 + ["kill", "pause", "key_holders", "site_outage"])
        label, is_leader = f"{kind} {node.name}", bool(node.get_metric("leader"))
        with ExitStack() as stack:
            if kind == "partition":
                shape, mode = (
                    rng.choice(tolerated_shapes),
                    rng.choice(["drop", "drop_requests", "drop_replies", "reset"]),
                )
                port_kinds = rng.choice([("api", "raft"), ("api", "raft"), ("api",), ("raft",)])
                label += f" {shape} {mode} {'+'.join(port_kinds)}"
                stack.enter_context(
                    faults.apply_partition(
                        cluster,
                        mode,
                        faults.create_partition_shapes(cluster, rng, node)[shape],
                        port_kinds,
                        nodes=[node.name],
                        shape=shape,
                        is_leader=is_leader,
                    )
                )
            elif kind == "site_outage":
                site = rng.choice(cluster.site_nodes).name
                with faults.apply_partition(
                    cluster,
                    rng.choice(["drop", "reset"]),
                    lambda client, _: client == site,
                    nodes=[site],
                    shape=kind,
                ):
                    time.sleep(1.9)
            else:
                targets = rng.sample(cluster.key_holders, 2) if kind == "key_holders" else [node]
                stack.enter_context(faults.lock_nodes(cluster, kind, targets, is_leader=is_leader))
                if kind == "kill" or kind == "key_holders" and rng.random() < 0.5:
                    faults.stop_nodes(targets)
                    stack.callback(faults.start_nodes, targets)
                else:
                    for target in targets:
                        target.send_signal(signal.SIGSTOP)
                        stack.callback(target.send_signal, signal.SIGCONT)
            if is_leader and (kind in ("kill", "pause") or "isolated" in label and "api+raft" in label):
                peers = [peer for peer in cluster.groups[node.group] if peer is not node]
                index = max(peer.get_metric("raft_applied_index") or 0 for peer in peers)
                cluster.record(
                    "failover",
                    label=label,
                    seconds=wait_until(
                        lambda: any(
                            peer.get_metric("leader") and (peer.get_metric("raft_applied_index") or 0) >= index
                            for peer in peers
                        ),
                        30,
                    ),
                )
            wait_for_progress(cluster, label, round_count=4, timeout=70)
        is_recovered = wait_for_progress(cluster, "healed", round_count=3)
        cluster.record(
            "tolerated_fault",
            label=label,
            first_round=first_round,
            last_round=cluster.observer.latest_round["round"],
        )
        if not is_recovered:
            return


@register_scenario("degraded")
def run_degraded(cluster, rng, end):
    """The most nodes that P8 allows stay down, while the others are paused and partitioned."""
    weights = {
        faults.pause_nodes: 3,
        faults.partition_nodes: 5,
        faults.lose_ledger: 1,
        faults.run_operator_action: 1,
    }
    while cluster.get_time() < end:
        if not all(faults.wait_until_ready(cluster, node) for node in cluster.replicas):
            return
        region = rng.choice([None, *cluster.regions]) if len(cluster.regions) > 2 else None
        targets = rng.sample(cluster.key_holders, 2)
        for group, nodes in cluster.groups.items():
            targets += nodes if group == region else rng.sample(nodes, len(nodes) // 2)
        with faults.lock_nodes(cluster, "degraded", targets, blocking=True):
            faults.stop_nodes(targets)
            for _ in range(4):
                join_threads(start_faults(cluster, rng, rng.randint(1, 3), weights))
                if not wait_for_progress(cluster, "degraded", round_count=2):
                    break
            faults.start_nodes(targets)
        if not wait_for_progress(cluster, "healed", round_count=2):
            return


@register_scenario("outages")
def run_outages(cluster, rng, end):
    """50 s without 3 key holders or without every region (P9, C10), with other faults meanwhile."""
    weights = {faults.pause_nodes: 1, faults.kill_nodes: 2, faults.interrupt_step: 1}
    while cluster.get_time() < end:
        time.sleep(rng.uniform(0, 3 + cluster.period_s))
        regions = cluster.regions
        targets = rng.choice(
            [
                rng.sample(cluster.key_holders, 3),
                functools.reduce(operator.iadd, (cluster.groups[region] for region in regions), []),
            ]
        )
        names, mode = (
            {node.name for node in targets},
            rng.choice(["kill", "pause", "isolated", "inbound", "inbound"]),
        )
        with (
            faults.lock_nodes(cluster, "outage", targets, blocking=True, mode=mode),
            faults.apply_partition(
                cluster,
                rng.choice(["drop", "reset"]),
                nodes=sorted(names),
                shape=mode,
                matches=lambda client, server: (
                    mode in ("isolated", "inbound")
                    and client.startswith("national")
                    and server in names
                    or mode == "isolated"
                    and client in names
                    and server.startswith("national")
                ),
            ),
        ):
            for node in targets if mode in ("kill", "pause") else ():
                node.send_signal(signal.SIGSTOP)
            faults.stop_nodes(targets if mode == "kill" else [])
            start = cluster.get_time()
            time.sleep(25)
            threads = start_faults(cluster, rng, 2, weights)
            time.sleep(25)
            cluster.record("outage", start=start, mode=mode, nodes=sorted(names))
            for node in targets:
                node.send_signal(signal.SIGCONT)
            faults.start_nodes(targets)
        join_threads(threads)
        if not wait_for_progress(cluster, "outage", round_count=3):
            return


def delete_backups(cluster, group):
    """A disk copy or backup from before a group's loss belongs to another Raft history."""
    for path in [path for node in cluster.groups[group] for path in (cluster.work / "backups").glob(f"{node.name}*")]:
        shutil.rmtree(path)


@register_scenario("restores")
def run_restores(cluster, rng, end):
    """Loses all disks of one group, or all but one, and follows recovery.md, with other faults meanwhile."""
    weights = {
        fault: weight
        for fault, weight in faults.FAULT_WEIGHTS.items()
        if fault not in (faults.lose_disk, faults.damage_files)
    }
    weights[faults.lose_ledger] = 10
    while cluster.get_time() < end:
        group = rng.choice(["national", rng.choice(cluster.regions)])
        nodes, variant = (
            cluster.groups[group],
            rng.choice(["backup", "backup", "backup", "empty", "one_disk_remains"]),
        )
        source = rng.choice(nodes)
        if variant == "backup" and (rng.random() < 0.6 or not faults.list_snapshots(cluster, source.directories[0])):
            faults.create_backup(cluster, source.directories[0])
        join_threads(
            start_faults(
                cluster,
                rng,
                rng.randint(0, 2),
                {faults.run_operator_action: 1, faults.back_up_node: 1, faults.lose_disk: 1},
            )
        )
        if rng.random() < 0.8 and not wait_for_progress(cluster, "before the loss", round_count=2):
            return
        threads = start_faults(cluster, rng, rng.randint(0, 3), weights)
        time.sleep(rng.uniform(0, 3 + cluster.period_s))
        with faults.lock_nodes(cluster, "lose_group", nodes, blocking=True, variant=variant, source=source.name):
            lost = [node for node in nodes if variant != "one_disk_remains" or node is not source]
            faults.stop_nodes(lost)
            cluster.record("group_lost", group=group, variant=variant)
            for node in lost:
                node.wipe_disk()
            if variant == "backup":
                faults.restore_backup(cluster, rng, source.directories[0])
            faults.start_nodes(lost)
        time.sleep(rng.uniform(2, 8))
        join_threads(threads + start_faults(cluster, rng, rng.randint(0, 2), weights))
        if not wait_for_progress(cluster, f"{group} restored", round_count=3):
            return
        for node in nodes:
            faults.wait_until_ready(cluster, node)
        delete_backups(cluster, group)


@register_scenario("quorum")
def run_quorum(cluster, rng, end):
    """Restarts the national group while 3 key holders and half of the regions are down. No disk is lost."""
    while cluster.get_time() < end:
        time.sleep(rng.uniform(0, 3 + cluster.period_s))
        regions = rng.sample(cluster.regions, len(cluster.regions) // 2 + len(cluster.regions) % 2)
        national, holders = cluster.groups["national"], rng.sample(cluster.key_holders, 3)
        targets = sum((cluster.groups[region] for region in regions), national + holders)
        with faults.lock_nodes(cluster, "quorum", targets, blocking=True) as nodes:
            faults.stop_nodes(nodes)
            faults.start_nodes(national)
            start = cluster.get_time()
            cluster.find_leader("national", 90)
            time.sleep(5)
            cluster.record("unrecovered", start=start)
            faults.start_nodes(holders[:1])
            time.sleep(10)
            faults.start_nodes(nodes)
        if not wait_for_progress(cluster, "quorum", round_count=3):
            return


@register_scenario("doubt")
def run_doubt(cluster, rng, end):
    """Three sites are down while their region and then the national tier lose rounds. One also loses its ledger."""
    national = cluster.groups["national"]
    while cluster.get_time() < end:
        region, source = rng.choice(cluster.regions), rng.choice(national)
        shutil.rmtree(cluster.work / "backups" / source.name, ignore_errors=True)
        faults.create_backup(cluster, source.directories[0])
        wait_for_progress(cluster, "after the backup", round_count=2)
        with faults.lock_nodes(
            cluster,
            "doubt",
            [cluster.nodes[f"{region}-sites-{size}"] for size in (1, 2)],
            blocking=True,
        ) as sites:
            for group in (region, "national"):
                faults.stop_nodes(sites + cluster.groups[group])
                cluster.record("group_lost", group=group, variant="doubt")
                for node in cluster.groups[group]:
                    node.wipe_disk()
                if group == "national":
                    faults.restore_backup(cluster, rng, source.directories[0])
                faults.start_nodes(cluster.groups[group])
                wait_for_progress(cluster, f"{group} restored", len(cluster.sites) - 10, 2)
                delete_backups(cluster, group)
            sites[0].wipe_disk()
            faults.start_nodes(sites)
        if not wait_for_progress(cluster, "doubts resolved"):
            return


@register_scenario("cap", planned_rounds=30)
def run_cap(cluster, rng, end):
    """A spend in doubt, and then ledger losses and other faults before, at and after the end of the budget."""
    run_doubt(cluster, rng, cluster.get_time() + 1)
    weights = {
        **faults.FAULT_WEIGHTS,
        faults.lose_ledger: 25,
        faults.kill_site_at_release: 5,
        faults.run_operator_action: 1,
    }
    while cluster.get_time() < end:
        join_threads(start_faults(cluster, rng, rng.randint(1, 4), weights))
        time.sleep(8)


@register_scenario("mixed")
def run_mixed(cluster, rng, end):
    """Steps of the other scenarios in turn, except for continuous, doubt and cap."""
    while True:
        for scenario in (
            [run_outages, run_quorum, run_degraded] + [run_tolerated] * 8 + [run_bursts] * 8 + [run_restores] * 2
        ):
            if cluster.get_time() >= end:
                return
            scenario(cluster, rng, cluster.get_time() + 1)
