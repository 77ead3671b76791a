"""Of two versions of an Encounter, `records derive fhir` must use the later one, or warn.

Usage: fhir_resource_versions.py PRODUCT_DIRECTORY [--control]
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


def get_command(*arguments):
    return [str(Path(sys.argv[1]).resolve() / "bin/nareva"), *map(str, arguments)]


def run_nareva(*arguments):
    return subprocess.run(
        get_command(*arguments), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300
    )


def derive_stays(export_format, export_directory, export_date="2025-12-31"):
    """Returns the command's result, and the output rows by visit_id."""
    output_path = export_directory.with_suffix(".csv")
    options = ["--export-date", export_date, "--no-elective-stays", "-o", output_path]
    result = run_nareva("records", "derive", export_format, export_directory, *options)
    lines = output_path.read_text().splitlines() if result.returncode == 0 else []
    return result, {row["visit_id"]: row for row in csv.DictReader(lines)}


def has_diagnostic(result):
    """Returns whether the command refused its input, or printed a warning."""
    if result.returncode not in (0, 2):
        raise RuntimeError(f"exit status {result.returncode}: {result.stderr}")
    return result.returncode == 2 or bool(result.stderr.strip())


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


def check_product(work_directory):
    first_meta = {"versionId": "1", "lastUpdated": "2024-02-01T00:00:00Z"}
    second_meta = {"versionId": "2", "lastUpdated": "2024-03-01T00:00:00Z"}
    stale = create_encounter("e2", "2024-01-15", "2024-01-18", meta=first_meta)
    cases = {
        "withdrawn encounter": stale | {"meta": second_meta, "status": "entered-in-error"},
        "corrected dates": create_encounter("e2", "2024-02-15", "2024-02-18", meta=second_meta),
    }
    outcomes = []
    for index, (name, current) in enumerate(cases.items()):
        files = {
            "2024-02/Patient.ndjson": [create_patient()],
            "2024-02/Encounter.ndjson": [
                create_encounter("e1", "2024-01-01", "2024-01-05"),
                *([] if IS_CONTROL else [stale]),
            ],
            "2024-02/Condition.ndjson": [create_clinical_resource("Condition", "e1", "I50.9")],
            "2024-02/Procedure.ndjson": [create_clinical_resource("Procedure", "e1", "B2111ZZ")],
            "2024-03/Encounter.ndjson": [current],
        }
        result, rows = derive_stays("fhir", write_fhir_export(work_directory / f"fhir-{index}", files))
        labels = {visit_id: row["readmitted_30d"] for visit_id, row in rows.items()}
        is_correct = labels.get("e1") == "0" or (not IS_CONTROL and has_diagnostic(result))
        outcomes.append(report_case(name, is_correct, f"readmitted_30d is {labels}, expected 0 for e1"))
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
