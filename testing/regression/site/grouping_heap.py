#!/usr/bin/env python3
"""Usage: grouping_heap.py PRODUCT [--control] [--single]

Starts one process for 8 sites of 400,000 patients under the patient unit, with the schema and the 262,144 weights of
patient-unit.md. With --single, it starts one site of 750,000 patients with 60,000 weights. The sites must start. The
control uses the same files under the hospital unit. No server is needed.
"""

import os
import sys

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until


def run_test(arguments, work_directory):
    del os.environ["NAREVA_JAVA_OPTS"]
    is_shared = "--single" not in sys.argv
    row_count = 400_000 if is_shared else 750_000
    (work_directory / "records.csv").write_text(
        "mrn,age,diagnosis,readmitted\n"
        + "".join(f"{100000 + row},{20 + row % 70},A{row % 97},{int(row % 7 == 0)}\n" for row in range(row_count))
    )
    sites = ", ".join(['{ csv = "records.csv" }'] * 8)
    federation = Federation(
        arguments.product,
        work_directory,
        f"""name = "test"
[model]
dimension = {262144 if is_shared else 60000}
[privacy]
unit = "{"hospital" if arguments.control else "patient"}"
planned_rounds = 20
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["age", "diagnosis"]
[[regions]]
id = "north"
sites = [{sites}]
""",
    )
    site_ids = federation.list_nodes("*-site-*")[: 8 if is_shared else 1]
    federation.start_process(*site_ids)
    process = federation.processes[site_ids[0]]
    require_condition(
        wait_until(
            lambda: process.poll() is not None or f"{site_ids[-1]} - started" in federation.read_log(site_ids[0]),
            540,
        ),
        "no result in 540 s",
    )
    last_line = federation.read_log(site_ids[0]).splitlines()[-1]
    return (
        process.poll() is None,
        f"{len(site_ids)} x {row_count} rows: exit status {process.poll()}; {last_line}",
    )


run_scenario(run_test)
