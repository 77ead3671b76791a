#!/usr/bin/env python3
"""Usage: export_during_training.py PRODUCT [--control]

north-site-8 has an own trainer and 200 patients with code 7. Just after its trainer starts, an in-place export begins:
it writes 20 rows, and then one row each second. The site must decline, or train on all 200 patients. In the control,
the same export begins before the round opens. Needs NumPy and safetensors.
"""

import time

from own_trainer import create_federation, measure_totals

from harness.scenario import require_condition, run_scenario, wait_until

SITE_ID = "north-site-8"
PATIENT_COUNT = 200


def run_test(arguments, work_directory):
    lines = ["mrn,code\n", *(f"{1000 + index},7\n" for index in range(PATIENT_COUNT))]
    federation = create_federation(arguments.product, work_directory, ["mrn,code\n1,1\n"] * 8 + ["".join(lines)])
    gate = work_directory / f"trainer/{SITE_ID}.gate"
    gate.touch()
    federation.start_process(*federation.list_nodes("*-site-*"))
    require_condition(
        wait_until(lambda: federation.read_log("north-site-0").count(" - started") == 9, 120),
        "no start of 9 sites",
    )
    federation.start_servers()
    if not arguments.control:
        require_condition(wait_until(gate.with_suffix(".started").exists, 200, 0.05), "the trainer did not start")
    with open(work_directory / "8.csv", "w", buffering=1) as export:
        export.writelines(lines[:21])
        gate.unlink()
        for line in lines[21:]:
            if federation.get_latest_number() >= 1:
                break
            time.sleep(1)
            export.write(line)
    federation.require_version(1, 5)
    is_listed = any(contribution["site"] == SITE_ID for contribution in federation.get_version(1)["contributions"])
    patient_count = measure_totals(federation)[0][7]
    ledger = federation.read_ledger(SITE_ID)
    print(
        *[line for line in federation.read_log("north-site-0").splitlines() if SITE_ID in line],
        sep="\n",
    )
    return (
        not is_listed or patient_count > 0.9 * PATIENT_COUNT,
        (
            f"listed: {is_listed}; version 1 holds {patient_count:.0f} of its {PATIENT_COUNT} patients; "
            f"paid releases {[release['training'] for release in ledger['releases']]}; warnings {ledger.get('warnings')}"
        ),
    )


run_scenario(run_test)
