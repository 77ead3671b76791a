#!/usr/bin/env python3
"""P8, C7: sites that reach their standby, but not their own region, must not stop the training.

Two regions of 8 sites, and min_sites = 12. Between rounds, all packets from north's sites to north's replica are
dropped; the replica still reaches the national tier. --control kills that replica as well.
"""

import subprocess

from loss_federation import Federation, build_toml

from harness.scenario import log_message, run_scenario

REPLICA_ID, SITE_FACING_ADDRESS = "north-replica-0", "127.0.0.2"
PERIOD_S, DEADLINE_S, GRACE_S = 10, 20, 5


def run_test(arguments, work_directory):
    schedule = f'period = "{PERIOD_S}s"\ndeadline = "{DEADLINE_S}s"\ngrace = "{GRACE_S}s"'
    toml = build_toml({"north": (1, 8), "south": (1, 8)}, schedule=schedule).replace("min_sites = 8", "min_sites = 12")
    federation = Federation(arguments.product, work_directory, toml)
    federation.set_dial_address(federation.site_groups["sites-north"], REPLICA_ID, SITE_FACING_ADDRESS)
    federation.start_all_nodes()
    number = federation.require_version(2)["version"]
    rule = f"type filter hook input priority 0; ip daddr {SITE_FACING_ADDRESS} drop;"
    subprocess.run(
        ["nft", "-f", "-"], input=f"table inet faults {{\nchain input {{ {rule} }}\n}}\n", text=True, check=True
    )
    if arguments.control:
        federation.kill_processes(REPLICA_ID)
    timeout_s = 2 * PERIOD_S + DEADLINE_S + GRACE_S + 30
    version = federation.wait_for_version(number + 1, timeout_s)
    log_message(federation.describe_status()[:1800])
    refusals = [message for _, message in federation.find_events("national-*", r"round \d+: refused")]
    return (
        bool(version),
        f"a version with {version['site_count']} sites was served"
        if version
        else f"no version in {timeout_s} s; {len(refusals)} rounds were refused, such as: {refusals[-1:]}",
    )


run_scenario(run_test, 400)
