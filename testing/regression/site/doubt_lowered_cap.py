#!/usr/bin/env python3
"""Usage: doubt_lowered_cap.py PRODUCT [--control]

north-site-8 spends its whole cap, epsilon 3, in 4 releases. Its ledger, its region's data and the national data are
lost. While its policy.toml has epsilon 1.2, its operator runs --accept-max-spend, and later sets epsilon 3 again. The
site must deliver no fifth release. In the control, epsilon stays 3.
"""

import re
import shutil
import time

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until

SITE_ID = "north-site-8"
ROUND_COUNT = 4
TOML = f"""name = "test"
record_count = 500
[model]
dimension = 4000
[privacy]
planned_rounds = {ROUND_COUNT}
[schedule]
period = "3s"
deadline = "40s"
grace = "10s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = 9
[[regions]]
id = "south"
replicas = 1
sites = 8
"""


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, TOML)
    other_ids = [site_id for site_id in federation.list_nodes("*-site-*") if site_id != SITE_ID]

    def count_deliveries():
        return len(set(re.findall(SITE_ID + r" - round (\d+): release delivered", federation.read_log(SITE_ID))))

    federation.start_servers()
    federation.start_process(SITE_ID, *other_ids)
    require_condition(wait_until(lambda: count_deliveries() == ROUND_COUNT, 200), "the site did not spend its cap")
    time.sleep(10)
    for node_id in (SITE_ID, "national-0", "north-replica-0"):
        federation.kill_processes(node_id)
        shutil.rmtree(federation.get_node_directory(node_id) / "data")
    for site_id in other_ids:
        federation.update_policy(site_id, epsilon=20, planned_rounds=50)
    federation.update_policy(SITE_ID, epsilon=3 if arguments.control else 1.2)
    for node_id in ("national-0", "north-replica-0", SITE_ID):
        federation.start_process(node_id)
    require_condition(wait_until(lambda: "doubt" in federation.read_log(SITE_ID), 150), "the site raised no doubt")
    print(federation.run_checked("ledger", federation.get_node_directory(SITE_ID), "--accept-max-spend"))
    federation.stop_processes(SITE_ID)
    federation.update_policy(SITE_ID, epsilon=3)
    federation.require_version(1)
    expected_number = federation.get_latest_number() + 4
    federation.start_process(SITE_ID, *other_ids)
    require_condition(
        wait_until(lambda: federation.read_log(SITE_ID).count(f"{other_ids[-1]} - started") == 2, 120),
        "no start",
    )
    time.sleep(5)
    federation.run_checked("resume", federation.directory)
    federation.require_version(expected_number)
    return (
        count_deliveries() <= ROUND_COUNT,
        (
            f"the site delivered {count_deliveries()} releases under a cap of {ROUND_COUNT}; its ledger shows epsilon "
            f"{federation.read_ledger(SITE_ID)['budget']['epsilon_spent']:.2f} of 3"
        ),
    )


run_scenario(run_test)
