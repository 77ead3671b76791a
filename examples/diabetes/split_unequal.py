#!/usr/bin/env python3
"""Split the Diabetes 130 zip among hospitals of unequal size, and write their federation file."""

import argparse
import csv
import json
import math
import random
import sys
import zipfile
from collections import defaultdict
from pathlib import Path

from split_records import HELD_OUT_PERCENT, PATIENT_COLUMN, Row, read_rows

CATEGORICAL = ["age", "discharge_disposition_id", "diag_1", "diabetesMed"]
NUMERIC = ["time_in_hospital", "number_emergency", "number_inpatient", "number_diagnoses"]
CASE_MIX_COLUMNS = ("age", "admission_source_id", "medical_specialty", "number_inpatient")
MIN_SITE_COUNT = 8
SITES_PER_REGION = 12


def assign_rows(
    header: Row, rows: list[Row], site_count: int, case_mix: float, seed: int
) -> list[list[Row]]:
    """Return each site's rows, and then the held-out rows. A patient is in one list only."""
    generator = random.Random(seed)

    def draw_factors(deviation: float) -> list[float]:
        return [generator.lognormvariate(0, deviation) for _ in range(site_count)]

    sizes = draw_factors(1)
    affinities: dict[tuple[int, str], list[float]] = defaultdict(lambda: draw_factors(case_mix))
    columns = [header.index(column) for column in CASE_MIX_COLUMNS]
    patient_index = header.index(PATIENT_COLUMN)
    part_by_patient: dict[str, int] = {}
    parts: list[list[Row]] = [[] for _ in range(site_count + 1)]
    for row in rows:
        patient = row[patient_index]
        if patient not in part_by_patient:
            factors = [affinities[column, row[column]] for column in columns]
            weights = [math.prod(values) for values in zip(sizes, *factors, strict=True)]
            site = generator.choices(range(site_count), weights)[0]
            is_held_out = generator.randrange(100) < HELD_OUT_PERCENT
            part_by_patient[patient] = site_count if is_held_out else site
        parts[part_by_patient[patient]].append(row)
    return parts


def format_federation(site_count: int, planned_rounds: int, unit: str) -> str:
    """Return a federation file in which epsilon and all tuning have their defaults."""
    lines = [
        'name = "diabetes-unequal"',
        f'[privacy]\nunit = "{unit}"\nplanned_rounds = {planned_rounds}',
        '[schedule]\nperiod = "0s"',
        '[records]\npatient_id = "patient_nbr"\nlabel = "readmitted"',
        'positive_values = ["<30"]\nnegative_values = [">30", "NO"]',
        f"categorical = {json.dumps(CATEGORICAL)}\nnumeric = {json.dumps(NUMERIC)}",
    ]
    region_count = max(1, site_count // SITES_PER_REGION)
    for region in range(region_count):
        sites = (
            f'{{ csv = "site-{site}.csv" }}' for site in range(region, site_count, region_count)
        )
        lines.append(f'[[regions]]\nid = "region{region}"\nsites = [{", ".join(sites)}]')
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the zip file from the UCI repository")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--unit", choices=["patient", "hospital"], default="patient")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sites", type=int, default=36)
    parser.add_argument("--planned-rounds", type=int, default=20)
    parser.add_argument(
        "--case-mix",
        type=float,
        default=0,
        help="log-normal deviation of a site's affinity for each kind of patient",
    )
    arguments = parser.parse_args()
    if arguments.sites < MIN_SITE_COUNT:
        parser.error(f"--sites must be at least {MIN_SITE_COUNT}")
    try:
        header, *rows = read_rows(arguments.archive)
    except (OSError, ValueError, zipfile.BadZipFile) as error:
        sys.exit(f"{arguments.archive}: {error}")

    parts = assign_rows(header, rows, arguments.sites, arguments.case_mix, arguments.seed)
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    names = [f"site-{site}" for site in range(arguments.sites)] + ["held-out"]
    for name, part in zip(names, parts, strict=True):
        with (directory / f"{name}.csv").open("w", encoding="utf-8", newline="") as output:
            csv.writer(output).writerows([header, *part])
    (directory / "federation.toml").write_text(
        format_federation(arguments.sites, arguments.planned_rounds, arguments.unit),
        encoding="utf-8",
    )
    sizes = [len(part) for part in parts[:-1]]
    print(f"{len(sizes)} sites of {min(sizes)} to {max(sizes)} encounters, in {directory}")


if __name__ == "__main__":
    main()
