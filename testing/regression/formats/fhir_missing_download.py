"""An export whose manifest or log shows a missing Encounter file must be refused.

Usage: fhir_missing_download.py PRODUCT_DIRECTORY [--control]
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


def check_product(work_directory):
    names = ["Encounter.1.ndjson", "Encounter.2.ndjson"]
    urls = [f"https://hospital.example/{name}" for name in names]
    events = [("download_request", urls[0]), ("download_complete", urls[0]), ("download_request", urls[1])]
    if IS_CONTROL:
        events.append(("download_complete", urls[1]))
    metadata_by_file = {
        "manifest.json": [{"output": [{"type": "Encounter", "url": url} for url in urls], "error": []}],
        "log.ndjson": [{"eventId": event, "eventDetail": {"fileUrl": url}} for event, url in events],
    }
    outcomes = []
    for index, (metadata_name, metadata) in enumerate(metadata_by_file.items()):
        files = {
            metadata_name: metadata,
            "Patient.ndjson": [create_patient()],
            "Condition.ndjson": [create_clinical_resource("Condition", "e1", "I50.9")],
            "Procedure.ndjson": [create_clinical_resource("Procedure", "e1", "B2111ZZ")],
            names[0]: [create_encounter("e1", "2024-01-01", "2024-01-05")],
        }
        if IS_CONTROL:
            files[names[1]] = [create_encounter("e2", "2024-01-15", "2024-01-18")]
        result, rows = derive_stays("fhir", write_fhir_export(work_directory / f"fhir-{index}", files))
        actual = rows.get("e1", {}).get("readmitted_30d")
        is_correct = actual == "1" or (not IS_CONTROL and result.returncode == 2)
        outcomes.append(report_case(metadata_name, is_correct, f"exit {result.returncode}, readmitted_30d {actual}"))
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
