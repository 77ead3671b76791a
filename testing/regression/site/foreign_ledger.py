#!/usr/bin/env python3
"""Usage: foreign_ledger.py PRODUCT [--control]

The data directory of north-site-0 in federation "first" is copied to north-site-0 of federation "second", which has
another root key and other site keys. The site must refuse it. The control copies the directory of north-site-1.
"""

import shutil

from federation import Federation
from harness.scenario import run_scenario, wait_until

SITE_ID = "north-site-0"


def create_federation(product, work_directory, name):
    (work_directory / name).mkdir()
    federation = Federation(
        product,
        work_directory / name,
        f"""name = "{name}"
record_count = 500
[model]
dimension = 4000
[privacy]
planned_rounds = 3
[schedule]
period = "2s"
deadline = "60s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = 9
""",
    )
    federation.start_servers()
    return federation


def run_test(arguments, work_directory):
    first = create_federation(arguments.product, work_directory, "first")
    first.start_process(*first.list_nodes("*-site-*"))
    first.require_version(3)
    for name in list(first.processes):
        first.kill_processes(name)
    second = create_federation(arguments.product, work_directory, "second")
    shutil.copytree(
        first.get_node_directory("north-site-1" if arguments.control else SITE_ID) / "data",
        second.get_node_directory(SITE_ID) / "data",
    )
    second.start_process(SITE_ID)
    second.start_process(*second.list_nodes("*-site-*")[1:])
    second.require_version(1)
    process = second.processes[SITE_ID]
    wait_until(lambda: process.poll() is not None or "round " in second.read_log(SITE_ID), 60)
    print(second.run_command("ledger", second.get_node_directory(SITE_ID)).stdout)
    return (
        process.poll() is not None,
        f"exit status {process.poll()}; {second.read_log(SITE_ID).splitlines()[-1]}",
    )


run_scenario(run_test)
