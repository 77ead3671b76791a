#!/usr/bin/env python3
"""Usage: python_patient_ids.py PRODUCT [--control | --built-in]

One patient, the only one with code 7, has four rows whose ids PatientGrouper.normalizeId maps to 123. The rows with
codes 8 and 9 have missing ids. The published totals must be at most B at code 7, and 0 at codes 8 and 9, within 4
noise deviations. The control uses spellings without a spreadsheet's text markers, and empty cells for missing ids.
--built-in gives the trigger's file to the built-in trainer. Needs NumPy and safetensors.
"""

import csv
import io
import sys

from own_trainer import create_federation, measure_totals, start_federation
from sensitivity import measure_category, run_statistics_round

from harness.scenario import require_condition, run_scenario


def build_file(patient_ids, missing_ids):
    output = io.StringIO()
    csv.writer(output, lineterminator="\n").writerows(
        [
            ["mrn", "code", "diagnosis", "readmitted"],
            *([1000 + index, 1, "c1", index % 2] for index in range(20)),
            *([patient_id, 7, "c7", 1] for patient_id in patient_ids),
            *([missing_id, code, f"c{code}", 1] for code, missing_id in enumerate(missing_ids, start=8)),
        ]
    )
    return output.getvalue()


def run_test(arguments, work_directory):
    patient_ids = (
        ["00123", "123", " 0123 ", "123.0"] if arguments.control else ["00123", '="00123"', '="123"', "'00123"]
    )
    missing_ids = ["", "#N/A"] if arguments.control else ['=""', "#NV"]
    first_file, other_file = build_file(patient_ids, missing_ids), build_file([], missing_ids)
    if "--built-in" in sys.argv:
        federation = run_statistics_round(
            arguments.product, work_directory, first_file.encode(), other_file.encode(), 50, 1
        )
        totals = {code: measure_category(federation, f"c{code}")[0] for code in (1, 7, 8, 9)}
        deviation = measure_category(federation, "c7")[1]
    else:
        federation = create_federation(arguments.product, work_directory, [first_file] + [other_file] * 7)
        start_federation(federation)
        federation.require_version(1, 240)
        totals, deviation = measure_totals(federation)
    require_condition(totals[1] > 50, f"160 ordinary patients add only {totals[1]:.2f} B")
    return (
        totals[7] <= 1 + 4 * deviation and max(totals[8], totals[9]) <= 4 * deviation,
        (
            f"one patient adds {totals[7]:.2f} B (limit 1); rows with the ids {missing_ids} at 8 sites add "
            f"{totals[8]:.2f} B and {totals[9]:.2f} B (expected 0); noise deviation {deviation:.2f} B"
        ),
    )


run_scenario(run_test)
