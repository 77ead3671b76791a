"""A stay that ended in death or against advice must get no row, and an unknown code must be refused.

Usage: unrecognized_discharge_codes.py PRODUCT_DIRECTORY [--control]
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


def create_hospitalization(code, system="http://terminology.hl7.org/CodeSystem/discharge-disposition"):
    return {"dischargeDisposition": {"coding": [{"system": system, "code": code}]}}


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
    outcomes = []
    for index, system in enumerate(
        ["urn:oid:2.16.840.1.113883.6.301.5", "http://terminology.hl7.org/CodeSystem/v2-0112"]
    ):
        actual_system = "https://www.nubc.org/CodeSystem/PatDischargeStatus" if IS_CONTROL else system
        resources = [
            create_patient(),
            create_encounter("e1", "2024-01-01", "2024-01-05"),
            create_encounter(
                "e2", "2024-01-15", "2024-01-18", hospitalization=create_hospitalization("20", actual_system)
            ),
            create_clinical_resource("Condition", "e1", "I50.9"),
            create_clinical_resource("Procedure", "e1", "B2111ZZ"),
        ]
        _, rows = derive_stays("fhir", write_fhir_export(work_directory / f"fhir-{index}", {"all.ndjson": resources}))
        actual = {visit_id: row["died_30d"] for visit_id, row in rows.items()}
        is_correct = actual == {"e1": "1"}
        outcomes.append(
            report_case(f"code 20 of {actual_system}", is_correct, f"died_30d is {actual}, expected e1: 1 only")
        )
    for concept, listed_concept in [(40482021, 4021968), (32218, 4216643), (2000000001, 4216643)]:
        actual_concept = listed_concept if IS_CONTROL else concept
        visits = ["1,1,9201,2024-01-01,2024-01-05,,,0", f"2,1,9201,2024-01-15,2024-01-18,,,{actual_concept}"]
        export_directory = write_omop_export(work_directory / f"omop-{concept}", visits)
        result, rows = derive_stays("omop", export_directory)
        if actual_concept == 2000000001 and is_refusal(result, export_directory, f"--discharge {concept}="):
            result, rows = derive_stays("omop", export_directory, "--discharge", f"{concept}=died")
        is_correct = list(rows) == ["1"]
        outcomes.append(report_case(f"concept {actual_concept}", is_correct, f"rows {list(rows)}, expected ['1']"))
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
