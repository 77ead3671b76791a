"""`records derive omop` must give the documented stays, or refuse the export or warn. --variant selects the trigger.

split_table: a second file of visits. open_end: 2099-12-31 for an unknown end. time_zone: Parquet timestamps of midnight
in Berlin, which needs PyArrow. brackets: a source value with brackets.
"""

import csv
import datetime
import os
import zoneinfo
from pathlib import Path

from harness.commands import parse_csv, run_nareva, write_csv, write_model
from harness.scenario import run_scenario

VISIT_HEADER = [
    "visit_occurrence_id",
    "person_id",
    "visit_concept_id",
    "visit_start_date",
    "visit_end_date",
    "visit_source_value",
    "admitted_from_source_value",
    "discharged_to_concept_id",
]


def write_export(visits, conditions=()):
    Path("export").mkdir()
    write_csv("export/person.csv", [["person_id", "gender_concept_id", "year_of_birth"], [1, 8507, 1950]])
    write_csv("export/death.csv", [["person_id", "death_date"]])
    write_csv("export/procedure_occurrence.csv", [["person_id", "visit_occurrence_id", "procedure_source_value"]])
    write_csv(
        "export/condition_occurrence.csv", [["person_id", "visit_occurrence_id", "condition_source_value"], *conditions]
    )
    write_visits("export/visit_occurrence.csv", visits)


def write_visits(path, visits):
    write_csv(path, [VISIT_HEADER, *([number, 1, 9201, start, end, "", "", 0] for number, start, end in visits)])


def compare_stays(columns, expected):
    result = run_nareva(
        "records",
        "derive",
        "omop",
        "export",
        "--export-date",
        "2025-12-31",
        "--no-elective-stays",
        "-o",
        "stays.csv",
        check=False,
    )
    print(result.stdout + result.stderr)
    if result.returncode:
        return result.returncode == 2, "derive refuses the export"
    actual = sorted(tuple(row[column] for column in columns) for row in parse_csv(Path("stays.csv").read_text()))
    return actual == expected, f"{columns} are {actual}, expected {expected}"


def check_split_table(is_control):
    visits = [(1, "2024-12-20", "2024-12-28"), (2, "2025-01-05", "2025-01-09")]
    write_export(visits if is_control else visits[:1])
    if not is_control:
        write_visits("export/visit_occurrence_2.csv", visits[1:])
    return compare_stays(("visit_id", "readmitted_30d"), [("1", "1"), ("2", "0")])


def check_open_end(is_control):
    """The control leaves the unknown end empty."""
    end = "" if is_control else "2099-12-31"
    write_export([(1, "2020-01-01", end), (2, "2024-03-01", "2024-03-05"), (3, "2024-03-20", "2024-03-25")])
    with open("export/person.csv", "a") as persons, open("export/visit_occurrence.csv", "a") as visits:
        persons.write("2,8507,1950\r\n")
        visits.write("4,2,9201,2024-01-01,2024-01-05,,,0\r\n")
    return compare_stays(("visit_id", "readmitted_30d"), [("2", "1"), ("3", "0"), ("4", "0")])


def check_time_zone(is_control):
    import pyarrow.parquet

    zone = None if is_control else zoneinfo.ZoneInfo("Europe/Berlin")
    # The readmission begins 31 days after a discharge at noon, and its date is written as midnight.
    times = {"visit_start_date": [(2024, 1, 1), (2024, 2, 5)], "visit_end_date": [(2024, 1, 5, 12), (2024, 2, 9, 12)]}
    write_export([])
    os.remove("export/visit_occurrence.csv")
    table = dict(
        zip(VISIT_HEADER, ([1, 2], [1, 1], [9201, 9201], None, None, ["", ""], ["", ""], [0, 0]), strict=False)
    )
    table |= {name: [datetime.datetime(*fields, tzinfo=zone) for fields in values] for name, values in times.items()}
    pyarrow.parquet.write_table(pyarrow.table(table), "export/visit_occurrence.parquet")
    return compare_stays(("visit_id", "length_of_stay", "readmitted_30d"), [("1", "4", "0"), ("2", "4", "0")])


def check_brackets(is_control):
    value = "SR Sinus Rhythm" if is_control else "SR (Sinus Rhythm)"
    write_export([(1, "2024-01-01", "2024-01-05")], [[1, 1, value]])
    compare_stays(("diagnoses",), None)
    write_model("model.safetensors", {"encoding": 5, "label": "readmitted_30d", "code_lists": ["diagnoses"]})
    run_nareva("model", "export", "model.safetensors", "stays.csv", "-o", "coefficients.csv")
    with open("coefficients.csv") as file:
        codes = [row for row in csv.reader(file) if "diagnoses" in row]
    return len(codes) == 1, f"the model reads one source value as {codes}"


def check_variant(arguments, work_directory):
    os.chdir(work_directory)
    return globals()[f"check_{arguments.variant}"](arguments.control)


VARIANTS = ["split_table", "open_end", "time_zone", "brackets"]
run_scenario(check_variant, 300, lambda parser: parser.add_argument("--variant", choices=VARIANTS, default=VARIANTS[0]))
