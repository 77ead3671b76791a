"""Intensive care visits within a stay that has not ended must get no row.

Usage: parts_of_open_stay.py PRODUCT_DIRECTORY [--control]
Exit status: 0 if the product is correct, 1 if the bug shows, 2 otherwise.
"""

import csv
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
VISIT_HEADER = (
    "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,"
    "visit_source_value,admitted_from_source_value,discharged_to_concept_id"
)


def get_command(*arguments):
    return [str(Path(sys.argv[1]).resolve() / "bin/nareva"), *map(str, arguments)]


def run_nareva(*arguments):
    return subprocess.run(
        get_command(*arguments), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300
    )


def derive_stays(export_format, export_directory, *declarations):
    """Returns the command's result, and the output rows by visit_id."""
    output_path = export_directory.with_suffix(".csv")
    options = ["--export-date", "2025-12-31", "--no-elective-stays", "-o", output_path, *declarations]
    result = run_nareva("records", "derive", export_format, export_directory, *options)
    lines = output_path.read_text().splitlines() if result.returncode == 0 else []
    return result, {row["visit_id"]: row for row in csv.DictReader(lines)}


def write_omop_export(export_directory, visits, persons=("1,8507,1950",), deaths=()):
    tables = {
        "person": ["person_id,gender_concept_id,year_of_birth", *persons],
        "death": ["person_id,death_date", *deaths],
        "visit_occurrence": [VISIT_HEADER, *visits],
        "condition_occurrence": ["person_id,visit_occurrence_id,condition_source_value"],
        "procedure_occurrence": ["person_id,visit_occurrence_id,procedure_source_value"],
    }
    export_directory.mkdir()
    for table, lines in tables.items():
        (export_directory / f"{table}.csv").write_text("\n".join(lines) + "\n")
    return export_directory


def report_case(name, is_correct, details):
    print(f"{'ok' if is_correct else 'BUG'}: {name}: {details}")
    return is_correct


def check_product(work_directory):
    end_date, discharge = ("2025-10-20", 0) if IS_CONTROL else ("2099-12-31", 32220)
    visits = [
        "1,1,9201,2024-01-01,2024-01-05,,,0",
        f"2,1,9201,2025-10-01,{end_date},,,{discharge}",
        "3,1,32037,2025-10-03,2025-10-06,,,0",
        "4,1,32037,2025-10-10,2025-10-12,,,0",
    ]
    result, rows = derive_stays("omop", write_omop_export(work_directory / "omop", visits))
    result.check_returncode()
    actual = {visit_id: row["readmitted_30d"] for visit_id, row in rows.items()}
    expected = {"1": "0", "2": "0"} if IS_CONTROL else {"1": "0"}
    return [report_case("open stay", actual == expected, f"readmitted_30d is {actual}, expected {expected}")]


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
