"""`records derive omop` must count an inpatient visit of any inpatient concept, or refuse until it is declared.

Usage: omop_unlisted_visit_concepts.py PRODUCT_DIRECTORY [--control]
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


def is_refusal(result, export_directory, declaration):
    """Returns whether the command wrote nothing, and named the declaration to add."""
    if result.returncode not in (0, 2):
        raise RuntimeError(f"exit status {result.returncode}: {result.stderr}")
    return result.returncode == 2 and declaration in result.stderr and not export_directory.with_suffix(".csv").exists()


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
    first_visit = "1,1,9201,2024-01-01,2024-01-05,,,0"
    # The third element is the expected readmitted_30d of visit 1.
    cases = [
        (
            "critical care between two wards",
            581379,
            "0",
            ["2,1,{},2024-01-05,2024-01-09", "3,1,9201,2024-01-09,2024-01-12"],
        ),
        ("readmission to critical care", 581379, "1", ["2,1,{},2024-01-15,2024-01-22"]),
        ("seven nights under the emergency room concept", 8870, "1", ["2,1,{},2024-01-15,2024-01-22"]),
        ("readmission under a local concept", 2000000001, "1", ["2,1,{},2024-01-15,2024-01-22"]),
    ]
    outcomes = []
    for index, (name, concept, expected, templates) in enumerate(cases):
        visits = [first_visit, *(row.format(9201 if IS_CONTROL else concept) + ",,,0" for row in templates)]
        export_directory = write_omop_export(work_directory / f"omop-{index}", visits)
        result, rows = derive_stays("omop", export_directory)
        if not IS_CONTROL and is_refusal(result, export_directory, f"--visit {concept}="):
            result, rows = derive_stays("omop", export_directory, "--visit", f"{concept}=inpatient")
        actual = rows.get("1", {}).get("readmitted_30d")
        is_correct = actual == expected
        outcomes.append(report_case(name, is_correct, f"readmitted_30d is {actual}, expected {expected}"))
    return outcomes


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
