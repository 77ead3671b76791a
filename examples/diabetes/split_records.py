#!/usr/bin/env python3
"""Split the Diabetes 130-US Hospitals zip by patient into site, pooled and held-out CSV files."""

import argparse
import csv
import hashlib
import io
import sys
import zipfile
from pathlib import Path

MEMBER_NAME = "diabetic_data.csv"
PATIENT_COLUMN = "patient_nbr"
REGIONS = ("north", "east", "south", "west")
SITES_PER_REGION = 12
SITE_IDS = [f"{region}-site-{index}" for region in REGIONS for index in range(SITES_PER_REGION)]
HELD_OUT_PERCENT = 20

Row = list[str]


def read_rows(archive_path: Path) -> list[Row]:
    """Return the rows of the archive's diabetic_data.csv, header first."""
    with zipfile.ZipFile(archive_path) as archive:
        names = [name for name in archive.namelist() if Path(name).name == MEMBER_NAME]
        if len(names) != 1:
            raise ValueError(f"expected one {MEMBER_NAME}, found {len(names)}")
        with io.TextIOWrapper(archive.open(names[0]), encoding="utf-8-sig", newline="") as text:
            rows = [row for row in csv.reader(text) if row]
    if not rows or PATIENT_COLUMN not in rows[0]:
        raise ValueError(f"{MEMBER_NAME} has no column {PATIENT_COLUMN}")
    return rows


def select_files(patient_id: str, site_ids: list[str]) -> list[str]:
    """Return the names of the files that receive all encounters of patient_id."""
    digest = int.from_bytes(hashlib.sha256(patient_id.encode()).digest(), "big")
    quotient, percentile = divmod(digest, 100)
    if percentile < HELD_OUT_PERCENT:
        return ["held-out"]
    return ["pooled", site_ids[quotient % len(site_ids)]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the zip file from the UCI repository")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--regions", type=int, choices=range(1, len(REGIONS) + 1), default=len(REGIONS)
    )
    arguments = parser.parse_args()
    site_ids = SITE_IDS[: SITES_PER_REGION * arguments.regions]
    try:
        header, *rows = read_rows(arguments.archive)
    except (OSError, ValueError, zipfile.BadZipFile) as error:
        sys.exit(f"{arguments.archive}: {error}")

    patient_index = header.index(PATIENT_COLUMN)
    rows_by_file: dict[str, list[Row]] = {name: [] for name in ["pooled", "held-out", *site_ids]}
    for row in rows:
        for name in select_files(row[patient_index], site_ids):
            rows_by_file[name].append(row)

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, file_rows in rows_by_file.items():
        path = arguments.output_directory / f"{name}.csv"
        with path.open("w", encoding="utf-8", newline="") as output:
            csv.writer(output).writerows([header, *file_rows])
    print(
        f"{len(rows_by_file['pooled'])} encounters at {len(site_ids)} sites, "
        f"{len(rows_by_file['held-out'])} held out, in {arguments.output_directory}"
    )


if __name__ == "__main__":
    main()
