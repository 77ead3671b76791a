"""Scenarios for certified rosters, and for the spend that only the key holders still know."""

import shutil
import time

import faults
from quorum_scenarios import copy_disks, roll_back_disks, run_steps, wait_for_round_step
from scenarios import delete_backups, join_threads, register_scenario, start_faults, wait_for_progress

from cluster import wait_until


def install_roster(cluster, node, roster_file):
    return cluster.run_command("enrol", "install", node.directories[0], roster_file)


def require_publication(cluster, roster_file, revoked_site=None):
    if not faults.publish_roster(cluster, roster_file, revoked_site):
        cluster.record("problem", rule="E4 publication_failed", detail=roster_file.name)


def install_draft(cluster, rng):
    """A node of each role restarts with a draft, and one replica loses its disk with it. A sibling is then published."""
    first_round = cluster.observer.latest_round["round"] + 1
    draft = faults.sign_roster(cluster, rng, "--remove", cluster.sites[-1])
    nodes = [cluster.find_leader("national", 30), cluster.find_leader("a", 30), cluster.key_holders[0]]
    nodes.append(cluster.nodes["b-sites-1"])
    with cluster.operator_lock, faults.lock_nodes(cluster, "install_draft", nodes, blocking=True):
        for node in nodes:
            node.stop()
            install_roster(cluster, node, draft)
            node.start()
        is_recovered = wait_for_progress(cluster, f"drafts installed after round {first_round}", round_count=3)
        nodes[0].stop()
        nodes[0].wipe_disk()
        nodes[0].start()
        is_recovered = is_recovered and wait_for_progress(cluster, "a draft on an empty disk", round_count=2)
        published = faults.sign_roster(cluster, rng)
        require_publication(cluster, published)
        install_roster(cluster, nodes[0], published)
    return is_recovered


def publish_during_rounds(cluster, rng):
    """Three rosters are published at random steps, and every round must be saved with every site."""
    first_round = cluster.observer.latest_round["round"] + 1
    with cluster.operator_lock:
        for _ in range(3):
            roster_file = faults.sign_roster(cluster, rng)
            wait_for_round_step(cluster, rng)
            require_publication(cluster, roster_file)
    is_recovered = wait_for_progress(cluster, "rosters published", round_count=2)
    last_round = cluster.observer.latest_round["round"]
    cluster.record("tolerated_fault", label="rosters", first_round=first_round, last_round=last_round)
    return is_recovered


def replace_machine_without_leader(cluster, rng, group):
    """Two of three replicas are down, and one of them is replaced by an empty machine with new keys."""
    absent, replaced = rng.sample(cluster.groups[group], 2)
    directory = replaced.directories[0]
    role_options = ("--role", "national") if group == "national" else ("--role", "region", "--region", group)
    with cluster.operator_lock, faults.lock_nodes(cluster, "replace_machine", [absent, replaced], blocking=True):
        wait_for_round_step(cluster, rng)
        faults.stop_nodes([absent, replaced])
        with replaced.disk_lock:
            cluster.record("disk_lost", node=replaced.name)
            shutil.rmtree(directory)
            cluster.run_command(
                *("enrol", "request", directory, "--id", replaced.name, *role_options),
                *("--address", f"127.0.0.1:{replaced.api_port}", "--root-public-key", cluster.root_key),
            )
        shutil.copy(cluster.root / "initial.safetensors", directory)
        options = ["--replace", directory / f"{replaced.name}.request"] + ["--emergency"] * (group == "national")
        roster_file = faults.sign_roster(cluster, rng, *options)
        install_roster(cluster, replaced, roster_file)
        replaced.start()
        require_publication(cluster, roster_file)
        time.sleep(rng.uniform(0, 5))
        absent.start()
    delete_backups(cluster, group)
    return True


def replace_national_machine(cluster, rng):
    return replace_machine_without_leader(cluster, rng, "national")


def replace_regional_machine(cluster, rng):
    return replace_machine_without_leader(cluster, rng, rng.choice(cluster.regions))


def revoke_site_and_roll_back(cluster, rng):
    """After a site's revocation, both its tiers and 2 key holders return to earlier disks. The site keeps running."""
    region = next(region for region in cluster.regions if f"{region}-site-0" not in cluster.revoked_sites)
    nodes = cluster.groups["national"] + cluster.groups[region] + rng.sample(cluster.key_holders, 2)
    copy_disks(cluster, nodes)
    with cluster.operator_lock:
        roster_file = faults.sign_roster(cluster, rng, "--revoke", f"{region}-site-0")
        wait_for_round_step(cluster, rng)
        require_publication(cluster, roster_file, f"{region}-site-0")
        if rng.random() < 0.5 and not wait_for_progress(cluster, "revoked", round_count=2):
            return False
        with faults.lock_nodes(cluster, "lose_group", nodes, blocking=True, variant="before_revocation"):
            faults.stop_nodes(nodes)
            for group in ("national", region):
                cluster.record("group_lost", group=group, variant="before_revocation")
            roll_back_disks(cluster, nodes)
            faults.start_nodes(nodes)
    for node in nodes[-2:]:
        cluster.record("ready", node=node.name, seconds=0)
    return True


@register_scenario("rosters")
def run_rosters(cluster, rng, end):
    """Drafts, publications, replaced machines and a revocation, each once."""
    steps = [publish_during_rounds, install_draft, replace_regional_machine, replace_national_machine]
    run_steps(cluster, rng, cluster.get_time() + 1, [*steps, revoke_site_and_roll_back])
    if cluster.get_time() < end:
        join_threads(start_faults(cluster, rng, 4))
        wait_for_progress(cluster, "faults after the revocation", round_count=2)


def get_total(cluster, site, start=0):
    rows = [event for event in list(cluster.events) if event["kind"] == "ledger" and event["site"] == site]
    return max((row["total"] for row in rows if row["t"] >= start), default=0)


def lose_every_record_of_spend(cluster, rng, is_paused):
    """Three ledgers, both tiers and one key holder lose their disks, and another key holder is down."""
    region, (emptied, absent) = rng.choice(cluster.regions), rng.sample(cluster.key_holders, 2)
    site_nodes = [cluster.nodes[f"{region}-sites-{size}"] for size in (1, 2)]
    sites = [directory.name for node in site_nodes for directory in node.directories]
    nodes = [*site_nodes, *cluster.groups["national"], *cluster.groups[region], emptied]
    with cluster.operator_lock, faults.lock_nodes(cluster, "lose_group", [*nodes, absent], True, variant="spend"):
        if is_paused:
            faults.pause_training(cluster)
        else:
            wait_for_round_step(cluster, rng)
        faults.stop_nodes([*nodes, absent])
        totals = {site: get_total(cluster, site) for site in sites}
        for group in ("national", region):
            cluster.record("group_lost", group=group, variant="spend")
        for node in nodes:
            node.wipe_disk()
        start = cluster.get_time()
        faults.start_nodes(nodes)
        if is_paused:
            wait_until(lambda: all(get_total(cluster, site, start) for site in sites), 150)
            recovered = {site: get_total(cluster, site, start) for site in sites}
            doubts = [site for site in sites if cluster.observer.unresolved_doubts.get(site)]
            if recovered != totals or doubts:
                cluster.record("problem", rule="S3 inexact_recovery", detail=f"{totals} {recovered} {doubts}")
            wait_until(lambda: cluster.run_command("resume", cluster.root)[0] == 0, 100, 1)
        absent.start()
    cluster.record("ready", node=emptied.name, seconds=0)
    for group in ("national", region):
        delete_backups(cluster, group)
    return True


def lose_spend_between_rounds(cluster, rng):
    return lose_every_record_of_spend(cluster, rng, is_paused=True)


def lose_spend_during_round(cluster, rng):
    return lose_every_record_of_spend(cluster, rng, is_paused=False)


@register_scenario("spend")
def run_spend(cluster, rng, end):
    """Only the key holders keep a site's spend. Between rounds, it must recover the exact total with no operator."""
    run_steps(cluster, rng, end, [lose_spend_between_rounds, lose_spend_during_round])
