"""Scenarios in which whole regions die, return and flap at every step of a round."""

import signal
import time
from contextlib import ExitStack, contextmanager

import faults
from quorum_scenarios import wait_for_replicas
from scenarios import join_threads, register_scenario, start_faults, wait_for_progress

STEPS = ["opened", "spec has", r"\(3 so far", r"\(8 so far", "sealed", "summary delivered"]
MODES = ["kill", "pause", "isolated", "from_national"]


@contextmanager
def lose_region(cluster, rng, region, mode):
    nodes = cluster.groups[region]
    names = {node.name for node in nodes}

    def is_cut(client, server):
        crosses_boundary = (client in names) != (server in names)
        return crosses_boundary and (mode == "isolated" or "national" in client + server)

    with ExitStack() as stack:
        if mode == "kill":
            faults.stop_nodes(nodes)
            stack.callback(faults.start_nodes, nodes)
        elif mode == "pause":
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
                stack.callback(node.send_signal, signal.SIGCONT)
        else:
            rule = rng.choice(["drop", "reset"])
            stack.enter_context(faults.apply_partition(cluster, rule, is_cut, nodes=sorted(names), shape=mode))
        yield


def run_region_outage(cluster, rng):
    """Returns the outage's description. At least one region stays healthy."""
    (region, second), step, mode = rng.sample(cluster.regions, 2), rng.choice(STEPS), rng.choice(MODES)
    variant = rng.choice(["lasting", "brief", "flapping", "two_regions"])
    label = f"{variant} {mode} of {region} at {step}"
    nodes = cluster.groups[region] + cluster.groups[second] * (variant == "two_regions")
    with faults.lock_nodes(cluster, "lose_region", nodes, blocking=True, label=label):
        faults.wait_for_log_line(cluster.find_leader(region) or nodes[0], step, 12)
        time.sleep(rng.choice([0, 0, 0.01, 0.05]))
        for _ in range(3 if variant == "flapping" else 1):
            with lose_region(cluster, rng, region, mode), ExitStack() as stack:
                if variant == "two_regions":
                    time.sleep(rng.choice([0, rng.uniform(5, 10)]))
                    stack.enter_context(lose_region(cluster, rng, second, rng.choice(MODES)))
                if variant in ("brief", "flapping"):
                    time.sleep(rng.uniform(3, 10))
                else:
                    wait_for_progress(cluster, label, round_count=3, timeout=70)
            time.sleep(rng.uniform(0, 7) if variant == "flapping" else 0)
    return label


@register_scenario("standbys")
def run_standbys(cluster, rng, end):
    """One outage of regions at a time, during which every round must be saved with every site."""
    while cluster.get_time() < end and wait_for_replicas(cluster):
        first_round = cluster.observer.latest_round["round"] + 1
        label = run_region_outage(cluster, rng)
        is_recovered = wait_for_progress(cluster, f"after {label}", round_count=3)
        last_round = cluster.observer.latest_round["round"]
        cluster.record("tolerated_fault", label=label, first_round=first_round, last_round=last_round)
        if not is_recovered:
            return


@register_scenario("standbys_and_faults")
def run_standbys_and_faults(cluster, rng, end):
    """Outages of regions, with 1 to 4 other faults each."""
    weights = {**faults.FAULT_WEIGHTS, faults.lose_ledger: 10, faults.kill_site_at_release: 5}
    while cluster.get_time() < end:
        threads = start_faults(cluster, rng, rng.randint(1, 4), weights, max_delay_s=15)
        label = run_region_outage(cluster, rng)
        join_threads(threads)
        if not wait_for_progress(cluster, f"after {label}", round_count=2):
            return
