"""One hospital's undeclared spelling of numbers must be refused, and give the true risks once it is declared.

--variant sentinel: it writes 999 for a missing lactate. --variant thousands: it writes a ferritin of 1234 as 1,234 in a
file with semicolons. With --prediction-only, its training export is plain. The control declares the spelling in
records.toml.
"""

import csv
import math
import random
import statistics

from answer_federation import AnswerFederation, write_csv

from harness.scenario import log_message, run_scenario

HEADER = ["mrn", "lactate", "ferritin", "died"]
TABLES = """[model]
dimension = 131072
[privacy]
unit = "patient"
planned_rounds = 10
[records]
patient_id = "mrn"
label = "died"
numeric = ["lactate", "ferritin"]
"""
DECLARATIONS = {"sentinel": "columns.lactate.missing = [999]\n", "thousands": 'decimal_separator = "."\n'}


def create_patients(seed, count):
    """Returns (id, lactate in mg/dl or None, ferritin, label, true risk) for each patient."""
    generator = random.Random(seed)
    patients = []
    for index in range(count):
        lactate = None if generator.random() < 0.3 else round(generator.lognormvariate(2.7, 0.6))
        ferritin = round(generator.lognormvariate(6.2, 0.9))
        log_odds = -2.6 + (1.2 * (math.log(lactate) - 2.7) if lactate else -0.6) + 0.7 * (math.log(ferritin) - 6.2)
        risk = 1 / (1 + math.exp(-log_odds))
        patients.append((f"P{seed}x{index}", lactate, ferritin, int(generator.random() < risk), risk))
    return patients


def format_rows(patients, variant=None):
    missing = 999 if variant == "sentinel" else ""
    number_format = "," if variant == "thousands" else ""
    return [HEADER] + [
        [mrn, lactate or missing, format(ferritin, number_format), label]
        for mrn, lactate, ferritin, label, _ in patients
    ]


def is_refused(result, variant):
    """A warning is no refusal. The message must name the column, and the line to declare."""
    column = "lactate" if variant == "sentinel" else "ferritin"
    return result.returncode == 2 and f'"{column}"' in result.stderr and DECLARATIONS[variant].strip() in result.stderr


def check_risks(arguments, work_directory):
    variant = arguments.variant
    delimiter = ";" if variant == "thousands" else ","
    federation = AnswerFederation(arguments.product, work_directory)
    federation.create_from_exports([format_rows(create_patients(seed, 10000)) for seed in range(8)], TABLES)
    if not arguments.prediction_only:
        write_csv(federation.export_paths[0], format_rows(create_patients(0, 10000), variant), delimiter=delimiter)
    site = federation.get_node_directory("north-site-0")
    declaration = site / "records.toml"
    if not arguments.control and not arguments.prediction_only:
        result = federation.run_command("records", "import", site)
        if not is_refused(result, variant):
            return False, f"records import exited with {result.returncode}: {result.stdout}{result.stderr}"
    declaration.write_text(DECLARATIONS[variant])
    federation.run_checked("records", "import", site)
    federation.start_and_wait()
    federation.require_version(10, 400)
    log_message(federation.run_command("doctor", site).stdout)
    model = federation.download_model("main")
    federation.kill_processes(*federation.processes)

    patients = create_patients(99, 20000)
    groups = {
        "all": lambda _: True,
        "lactate missing": lambda patient: patient[1] is None,
        "lactate over 45": lambda patient: (patient[1] or 0) > 45,
        "ferritin from 1000": lambda patient: patient[2] >= 1000,
        "ferritin under 100": lambda patient: patient[2] < 100,
    }
    ratios = {}
    for hospital, spelling in [("that hospital", variant), ("the others", None)]:
        path = work_directory / "today.csv"
        write_csv(path, format_rows(patients, spelling), delimiter=delimiter if spelling else ",")
        if spelling and not arguments.control:
            result = federation.run_command("model", "predict", model, path)
            if result.stdout or not is_refused(result, variant):
                return False, f"predict exited with {result.returncode} without a declaration: {result.stderr}"
        options = ("--declaration", declaration) if spelling else ()
        result = federation.run_command("model", "predict", model, path, *options)
        log_message(f"predict at {hospital}: {result.stderr}")
        risks = [float(row["probability"]) for row in csv.DictReader(result.stdout.splitlines())]
        for name, is_member in groups.items():
            pairs = [(risk, patient[4]) for risk, patient in zip(risks, patients, strict=True) if is_member(patient)]
            predicted, expected = (statistics.mean(values) for values in zip(*pairs, strict=False))
            log_message(f"{hospital}, {name}: mean risk {predicted:.3f}, true {expected:.3f}")
            ratios[f"{hospital}, {name}"] = round(predicted / expected, 2)
    column, limit = ("lactate", 1.2) if variant == "sentinel" else ("ferritin", 1.5)
    errors = {name: ratio for name, ratio in ratios.items() if column in name and not 1 / limit < ratio < limit}
    return not errors, f"predicted over true risk: {errors or ratios}"


def add_arguments(parser):
    parser.add_argument("--variant", choices=DECLARATIONS, default="sentinel")
    parser.add_argument("--prediction-only", action="store_true")


run_scenario(check_risks, 900, add_arguments)
