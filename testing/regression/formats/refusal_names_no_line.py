"""A refusal for invalid values must name the line or the patient to correct.

Usage: refusal_names_no_line.py PRODUCT_DIRECTORY [--control]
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
    visits = ["1,1,9201,2024-01-01,2024-01-05,,,0", "2,7654321,9201,2024-01-15,2024-01-18,,,0"]
    persons = ["1,8507,1950", "7654321,8507,1950"]
    death = "7654321," + ("1900-13-01" if IS_CONTROL else "1900-01-01")
    result, _ = derive_stays("omop", write_omop_export(work_directory / "omop", visits, persons, [death]))
    is_correct = result.returncode == 0 or "line 2" in result.stderr or "7654321" in result.stderr
    return [report_case("placeholder death date", is_correct, f"exit {result.returncode}: {result.stderr.strip()}")]


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
