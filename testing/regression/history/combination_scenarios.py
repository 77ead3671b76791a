"""A scenario in which regions add each other's summaries, and fail at each step of that. It needs tc and ss."""

import itertools
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import faults
from quorum_scenarios import wait_for_replicas
from scenarios import register_scenario, wait_for_progress

from cluster import wait_until

NATIONAL_RATE, REGIONAL_RATE = "24mbit", "12mbit"
STEPS = ["downloading", "added", "accepted"]
TARGETS = ["adding_region", "added_region", "national_leader"]
ACTIONS = ["kill", "pause", "partition"]


def limit_rates(cluster):
    """Slows the regions' uploads to the national tier, so that they queue, and their downloads from each other."""
    classes = {"1:2": NATIONAL_RATE, "1:3": REGIONAL_RATE}
    subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], check=True)
    for class_id, rate in classes.items():
        subprocess.run(
            f"tc class add dev lo parent 1: classid {class_id} htb rate {rate} burst 80k quantum 65536".split(),
            check=True,
        )
    regional = [node for node in cluster.replicas if node.group != "national"]
    uploads = ", ".join(
        f"{client.group_id} . {server.api_port}" for client in regional for server in cluster.groups["national"]
    )
    downloads = ", ".join(
        f"{client.group_id} . {server.api_port}"
        for client in regional
        for server in regional
        if client.group != server.group
    )
    rules = f"""
table inet rates {{
  chain classify {{
    type filter hook output priority 10;
    meta length > 4000 meta l4proto tcp ct direction original ct mark . ct original proto-dst {{ {uploads} }} meta priority set "1:2";
    meta length > 4000 meta l4proto tcp ct direction reply ct mark . ct original proto-dst {{ {downloads} }} meta priority set "1:3";
  }}
}}
"""
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)


def find_download_source(cluster, node):
    """Returns a replica of another region to which `node` has a connection."""
    lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ports = {int(line.split()[4].rsplit(":", 1)[1]) for line in lines if f"pid={node.process.pid}," in line}
    return next(
        (peer for peer in cluster.replicas if peer.group not in ("national", node.group) and peer.api_port in ports),
        None,
    )


def wait_for_step(cluster, step, timeout=60):
    """Returns the adding replica and the added one when an addition reaches `step`, or None after timeout."""
    regional, pairs = [node for node in cluster.replicas if node.group != "national"], []
    with ExitStack() as stack:
        logs = {node: stack.enter_context(open(node.log, errors="replace")) for node in regional}
        for log in logs.values():
            log.seek(0, os.SEEK_END)

        def find_pair():
            for node, log in logs.items():
                if step == "downloading":
                    source = any(node.data.glob("combination-0.tmp")) and find_download_source(cluster, node)
                else:
                    match = re.search(r"added the summaries of \[(\w)", log.read())
                    source = match and cluster.find_leader(match[1])
                if source:
                    pairs.append((node, source))
                    return True
            return False

        if wait_until(find_pair, timeout, 0.005) is None:
            return None
    if step == "accepted":
        leader = cluster.find_leader("national", 5)
        faults.wait_for_log_line(leader, f"accepted {pairs[0][1].group} ", 10)
    return pairs[0]


@contextmanager
def fail_nodes(cluster, rng, nodes, action):
    names = {node.name for node in nodes}
    with ExitStack() as stack:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
            stack.callback(node.send_signal, signal.SIGCONT)
        if action == "kill":
            faults.stop_nodes(nodes)
            stack.callback(faults.start_nodes, nodes)
        elif action == "partition":
            mode = rng.choice(["drop", "reset"])
            stack.enter_context(
                faults.apply_partition(
                    cluster, mode, lambda client, server: (client in names) != (server in names), nodes=sorted(names)
                )
            )
            for node in nodes:
                node.send_signal(signal.SIGCONT)
        yield


@register_scenario(
    "combinations",
    region_count=12,
    dimension=100_000,
    site_process_sizes=(10,),
    training_spread_ms=1,
    deadline_s=60,
    grace_s=20,
)
def run_combinations(cluster, rng, end):
    """One fault at a time, during which every round must be saved with every site."""
    limit_rates(cluster)
    cases = list(itertools.product(STEPS, TARGETS, ACTIONS))
    rng.shuffle(cases)
    for step, target, action in itertools.cycle(cases):
        if cluster.get_time() >= end or not wait_for_replicas(cluster):
            return
        first_round, leader = cluster.observer.latest_round["round"] + 1, cluster.find_leader("national", 30)
        if not (pair := wait_for_step(cluster, step)):
            raise RuntimeError(f"no addition reached the step {step}")
        node = leader if target == "national_leader" else pair[target == "added_region"]
        nodes = cluster.groups[node.group] if node is not leader and rng.random() < 0.6 else [node]
        label = f"{action} {target} ({len(nodes)} of {node.group}) when {step}"
        with (
            faults.lock_nodes(cluster, "interrupt_combination", nodes, label=label),
            fail_nodes(cluster, rng, nodes, action),
        ):
            if rng.random() < 0.3:  # The nodes return while the round may still be in progress.
                time.sleep(rng.uniform(2, 8))
            else:
                wait_for_progress(cluster, label, timeout=120)
        is_recovered = wait_for_progress(cluster, f"after {label}")
        last_round = cluster.observer.latest_round["round"]
        cluster.record("tolerated_fault", label=label, first_round=first_round, last_round=last_round)
        if not is_recovered:
            return
