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
        "most regions killed": (kill_nodes(groups["a"] + groups["b"]), ""),
        "national majority paused": (pause_nodes(groups["national"][:2]), ""),
        "3 key holders paused": (pause_nodes(cluster.key_holders[:3]), ""),
        "region left with 7": (pause_nodes([cluster.nodes["a-sites-1"], cluster.nodes["a-sites-2"]]), "a-"),
        "region cut from the national tier": (
            drop_connections(lambda client, server: client.startswith("b-") and server.startswith("national")),
            "b-",
        ),
        "3 key holders killed": (kill_nodes(cluster.key_holders[4:]), ""),
    }


def list_payments(cluster):
    for node in cluster.site_nodes:
        cluster.observer.read_ledgers(node)
    return {
        (event["site"], event["round"])
        for event in list(cluster.events)
        if event["kind"] == "ledger" and event["origin"] == "drawn"
    }


@register_scenario("grants", min_training_duration_ms=1000 * TRAINING_DURATION_S)
def run_grants(cluster, rng, end):
    """Each outage starts about 7 s before the first payment of a round, and ends about 8 s after it."""
    while cluster.get_time() < end:
        for name, (outage, site_prefix) in list_outages(cluster).items():
            faults.wait_for_log_line(cluster.find_leader("national", 30), "spec has", 60)
            time.sleep(rng.uniform(1.5, 2))
            previous = list_payments(cluster)
            with faults.lock_nodes(cluster, name, cluster.replicas + cluster.key_holders, blocking=True), outage:
                time.sleep(TRAINING_DURATION_S + 6)
                payments = list_payments(cluster) - previous
            if futile := sorted(payment for payment in payments if payment[0].startswith(site_prefix)):
                cluster.record("problem", rule="P9 paid_without_grant", detail=f"{name}: {futile}")
            if not wait_for_progress(cluster, name):
                return
