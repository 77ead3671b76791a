"""P9 from the sites' ledgers: a fault during training that dooms a release must prevent its payment."""

import signal
import time
from contextlib import contextmanager

import faults
from scenarios import register_scenario, wait_for_progress

TRAINING_DURATION_S = 9


@contextmanager
def kill_nodes(nodes):
    faults.stop_nodes(nodes)
    yield
    faults.start_nodes(nodes)


@contextmanager
def pause_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    yield
    for node in nodes:
        node.send_signal(signal.SIGCONT)


def list_outages(cluster):
    """Returns, by name, an outage's context manager and the prefix of the sites that must not pay during it."""
    groups = cluster.groups

    def drop_connections(matches):
        return faults.apply_partition(cluster, "drop", matches, nodes=[], shape="grants")

    return {
        "every region killed": (kill_nodes(groups["a"] + groups["b"] + groups["c"]), ""),
        "national majority paused": (pause_nodes(groups["national"][:2]), ""),
        "3 key holders paused": (pause_nodes(cluster.key_holders[:3]), ""),
        "region left with 7": (pause_nodes([cluster.nodes["a-sites-1"], cluster.nodes["a-sites-2"]]), "a-"),
        "every region cut from the national tier": (
            drop_connections(lambda client, server: "-replica-" in client and server.startswith("national")),
            "",
        ),
        "3 key holders killed": (kill_nodes(cluster.key_holders[4:]), ""),
    }


@register_scenario("grants", min_training_duration_ms=1000 * TRAINING_DURATION_S)
def run_grants(cluster, rng, end):
    """Each outage starts 2 to 3 s before the first payment of a round, and lasts 15 s. check_spend has the rule."""
    while cluster.get_time() < end:
        for name, (outage, site_prefix) in list_outages(cluster).items():
            faults.wait_for_log_line(cluster.find_leader("national", 30), "spec has", 60)
            time.sleep(TRAINING_DURATION_S - rng.uniform(2, 3))
            with faults.lock_nodes(cluster, name, cluster.replicas + cluster.key_holders, blocking=True), outage:
                start = cluster.get_time()
                time.sleep(15)
                cluster.record("outage", start=start, mode=name, nodes=[], site_prefix=site_prefix)
            if not wait_for_progress(cluster, name):
                return
