"""A `dischargeDisposition.text` must count, also beside a discharge extension without a code.

Usage: discharge_text_ignored.py PRODUCT_DIRECTORY [--control]
Exit status: 0 if the product is correct, 1 if the bug shows, 2 otherwise.
"""

import csv
import json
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


def create_patient(**fields):
    return {"resourceType": "Patient", "id": "a", "gender": "female", "birthDate": "1950-02-03", **fields}


def create_encounter(encounter_id, start, end, **fields):
    return {
        "resourceType": "Encounter",
        "id": encounter_id,
        "status": "finished",
        "class": {"system": "http://terminology.hl7.org/CodeSystem/v3-ActCode", "code": "IMP"},
        "subject": {"reference": "Patient/a"},
        "period": {"start": start, "end": end},
        **fields,
    }


def create_clinical_resource(resource_type, encounter_id, code):
    return {
        "resourceType": resource_type,
        "id": f"{encounter_id}-{code}",
        "subject": {"reference": "Patient/a"},
        "encounter": {"reference": f"Encounter/{encounter_id}"},
        "code": {"coding": [{"code": code}]},
    }


def write_fhir_export(export_directory, resources_by_file):
    for name, resources in resources_by_file.items():
        path = export_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(json.dumps(resource) + "\n" for resource in resources))
    return export_directory


def report_case(name, is_correct, details):
    print(f"{'ok' if is_correct else 'BUG'}: {name}: {details}")
    return is_correct


def derive_two_stays(export_directory, first_fields, second_fields, *declarations):
    """Stay e2 begins 10 days after the discharge of e1."""
    resources = [
        create_patient(),
        create_encounter("e1", "2024-01-01", "2024-01-05", **first_fields),
        create_encounter("e2", "2024-01-15", "2024-01-18", **second_fields),
        create_clinical_resource("Condition", "e1", "I50.9"),
        create_clinical_resource("Procedure", "e1", "B2111ZZ"),
    ]
    result, rows = derive_stays("fhir", write_fhir_export(export_directory, {"all.ndjson": resources}), *declarations)
    if result.returncode not in (0, 2) or "Unknown option" in result.stderr:
        raise RuntimeError(f"exit status {result.returncode}: {result.stderr[:200]}")
    return result, rows


def check_product(work_directory):
    fields = {"hospitalization": {"dischargeDisposition": {"text": "Expired"}}}
    if not IS_CONTROL:
        fields["extension"] = [{"url": "http://hospital.example/expected-discharge-date", "valueDate": "2024-01-19"}]
    result, rows = derive_two_stays(work_directory / "undeclared", {}, fields)
    outcomes = [report_case("undeclared", result.returncode == 2, f"exit {result.returncode}, rows {list(rows)}")]
    result, rows = derive_two_stays(work_directory / "declared", {}, fields, "--discharge", "Expired=died")
    actual = {visit_id: row["died_30d"] for visit_id, row in rows.items()}
    return [*outcomes, report_case("declared", actual == {"e1": "1"}, f"died_30d is {actual}, expected e1: 1 only")]


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
