#!/usr/bin/env python3
"""Usage: report_hospital_guarantee.py PRODUCT [--control | --ledger-only]

north-site-0 spends its budget under the patient unit. Its data, its region's and the national tier's are lost, and its
operator runs --accept-max-spend. The hospital then withdraws its consent with unit = "hospital". `privacy report` must
not claim the hospital guarantee. The control loses no data, and --ledger-only loses only the site's.
"""

import shutil
import sys
import time

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until

SITE_ID = "north-site-0"
TOML = """name = "test"
record_count = 500
[model]
dimension = 4000
[privacy]
unit = "patient"
planned_rounds = 2
[schedule]
period = "3s"
deadline = "60s"
site_timeout = "30s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = 8
[[regions]]
id = "south"
replicas = 1
sites = 8
"""


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, TOML)
    federation.start_servers()
    federation.start_process(*federation.list_nodes("*-site-*"))
    federation.require_version(2, 240)
    require_condition(federation.read_ledger(SITE_ID)["releases"], "the site made no release")
    if not arguments.control:
        time.sleep(10)
        lost_ids = [SITE_ID] if "--ledger-only" in sys.argv else [SITE_ID, "national-0", "north-replica-0"]
        for node_id in lost_ids:
            federation.kill_processes(node_id)
            shutil.rmtree(federation.get_node_directory(node_id) / "data")
        for node_id in reversed(lost_ids):
            federation.start_process(node_id)
        message = "adopted" if "--ledger-only" in sys.argv else "doubt"
        require_condition(
            wait_until(
                lambda: message in federation.run_command("ledger", federation.get_node_directory(SITE_ID)).stdout,
                180,
                3,
            ),
            f"the ledger does not show {message!r}",
        )
        if message == "doubt":
            federation.run_checked("ledger", federation.get_node_directory(SITE_ID), "--accept-max-spend")
    federation.stop_processes(SITE_ID)
    federation.update_policy(SITE_ID, unit="hospital")
    report = federation.run_checked("privacy", "report", federation.get_node_directory(SITE_ID))
    print(report.split("## A patient with")[0])
    claims_hospital_guarantee = "any change to this hospital's records" in report
    origins = [release["origin"] for release in federation.read_ledger(SITE_ID)["releases"]]
    return (
        not claims_hospital_guarantee,
        f"claims the hospital guarantee: {claims_hospital_guarantee}; entries {origins}",
    )


run_scenario(run_test)
