"""Sites that train a task under 0.5.0 must decline or read the right rows and values after an upgrade in place.

Site 0 imported another file than records.csv, site 1 declares a consent column, and site 2 has decimal commas.
In the control, those three run `records import` after the upgrade, and must then all go on.
"""

import csv
import random
import re
from pathlib import Path

from task_federation import TaskFederation, write_csv

from harness.scenario import log_message, require_within, run_scenario

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["ward"]\nnumeric = ["creatinine"]\n'
TABLES = f'[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nshare = 0.4\nplanned_rounds = 60\n{RECORDS}'
TASK = f'id = "second"\n[privacy]\nshare = 0.4\nplanned_rounds = 60\n[schedule]\nperiod = "5s"\n{RECORDS}'
HEADER = ["mrn", "ward", "creatinine", "readmitted", "consent"]


def read_rows(federation, site_id, directory):
    path = federation.get_data_directory(site_id) / directory / "current/records.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def describe_sites(federation):
    return {
        site_id: {
            name: (len(rows), sum(row["creatinine"] == "" for row in rows))
            for name in ("records", "tasks/second/records")
            for rows in [read_rows(federation, site_id, name)]
        }
        for site_id in federation.site_ids[:4]
    }


def check_upgrade(arguments, work_directory):
    product, is_control = arguments.product, arguments.control
    federation = TaskFederation(arguments.old, work_directory)
    generator = random.Random(1)
    rows = [
        [
            1 + row,
            f"ward{row % 5}",
            round(generator.uniform(0.5, 4), 3),
            row % 2,
            "withdrawn" if row % 20 == 0 else "given",
        ]
        for row in range(1000)
    ]
    federation.create_from_exports([[HEADER, *rows]] * 10, TABLES, 'period = "5s"')
    sites = [federation.get_node_directory(each) for each in federation.site_ids]
    other_path = federation.work_directory / "other.csv"
    write_csv(other_path, [HEADER, *rows[:900]])
    (sites[1] / "records.toml").write_text('columns.consent.values = ["given"]\n')
    write_csv(
        federation.export_paths[2],
        [HEADER, *([str(cell).replace(".", ",") for cell in row] for row in rows)],
        delimiter=";",
    )
    federation.join_task("second", 0.4)
    federation.site_groups = {"sites": federation.site_ids}
    federation.shares_cores = True
    federation.start_and_wait()
    federation.run_checked("task", "add", federation.directory, federation.write_file("second.toml", TASK))
    site_id = federation.site_ids[0]
    require_within(lambda: federation.list_releases(site_id, "second"), 200, "a release for the task", 2)
    federation.run_checked("records", "import", sites[0], other_path)
    paid_count = len(federation.list_releases(site_id, "second"))
    require_within(
        lambda: len(federation.list_releases(site_id, "second")) > paid_count + 1, 200, "releases after the import", 2
    )
    log_message("0.5.0 (rows, missing):", describe_sites(federation))
    version = federation.get_tasks()["second"]["latest_version"]
    federation.stop_processes(*federation.processes)

    log_length = len(federation.read_log("sites"))
    federation.product = product
    if is_control:
        federation.run_checked("records", "import", sites[0], other_path)
        federation.run_checked("records", "import", sites[1])
        federation.run_checked("records", "import", sites[2])
    paid_count = len(federation.list_releases(site_id, "second"))
    federation.start_and_wait()
    require_within(
        lambda: federation.get_tasks()["second"]["latest_version"] >= version + 6, 200, "further versions", 2
    )
    added_count = len(federation.list_releases(site_id, "second")) - paid_count
    state = describe_sites(federation)
    log_message("upgraded (rows, missing):", state)
    log_message(
        *{
            line[24:330] + "\n"
            for line in federation.read_log("sites").splitlines()
            if "no copy" in line or "as missing" in line
        }
    )
    # A snapshot of 0.5.0 that does not suit main stays behind the link, and main reads a derived one.
    derived = list(
        federation.get_data_directory(federation.site_ids[1]).glob("records/*.exports/main/derived/records.csv")
    )
    consent_count = (
        len(derived[0].read_text().splitlines()) - 1 if derived else state[federation.site_ids[1]]["records"][0]
    )
    if f"{federation.site_ids[1]} has 1000 records" in federation.read_log("sites")[log_length:]:
        consent_count = 1000
    row_count, missing_count = state[federation.site_ids[2]]["tasks/second/records"]
    log = federation.read_log("sites")[log_length:]
    declined_ids = (
        []
        if is_control
        else [
            each
            for each in federation.site_ids
            if re.search(f"{each} (declines task second|rejected its records)", log)
        ]
    )
    is_decided = (added_count > 0 or site_id in declined_ids) and (
        row_count == 1000 or federation.site_ids[2] in declined_ids
    )
    return is_decided and consent_count == 950 and missing_count == 0, (
        f"site 0 made {added_count} releases for the task; main at site 1 has {consent_count} rows for 950 with consent; "
        f"the task at site 2 has {missing_count} missing values for 0"
    )


run_scenario(
    check_upgrade,
    900,
    lambda parser: parser.add_argument(
        "--old", type=lambda text: Path(text).resolve(), required=True, help="release 0.5.0"
    ),
)
