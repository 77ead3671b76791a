"""A task on a rule's own csv must be able to train, as it is or with the declaration that the import asks for.

The ICU export has a column that main's export lacks: a lactate with 999 for missing. In the control, those cells are empty.
"""

import time

from task_federation import TaskFederation, write_csv

from harness.scenario import log_message, require_within, run_on_federation

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "{label}"\ncategorical = ["ward"]\n'
TABLES = '[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nshare = 0.2\nplanned_rounds = 1\n' + RECORDS.format(
    label="readmitted"
)
TASK = (
    'id = "icu"\n[privacy]\nshare = 0.5\nplanned_rounds = 12\n[schedule]\nperiod = "5s"\n'
    + RECORDS.format(label="died")
    + 'numeric = ["lactate"]\n'
)


def check_rule_export(federation, is_control):
    main_rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(1000)]
    federation.create_from_exports([main_rows] * 9, TABLES, 'period = "0s"')
    site_id = federation.site_ids[0]
    for each in federation.site_ids:
        path = federation.work_directory / f"icu-{each}.csv"
        missing = 999 if each == site_id and not is_control else ""
        rows = [[1 + row, "icu", missing if row % 10 == 0 else 1 + row % 7, int(row % 3 == 0)] for row in range(500)]
        write_csv(path, [["mrn", "ward", "lactate", "died"], *rows])
        with open(federation.get_node_directory(each) / "policy.toml", "a") as policy:
            policy.write(f'\n[tasks.icu]\nshare = 0.5\ncsv = "{path}"\n')
    federation.site_groups = {site_id: [site_id], "sites": federation.site_ids[1:]}
    federation.shares_cores = True
    federation.start_and_wait()
    federation.run_checked("task", "add", federation.directory, federation.write_file("icu.toml", TASK))
    require_within(lambda: federation.list_releases(site_id, "icu"), 200, "a release for the task", 2)
    federation.run_checked("task", "pause", federation.directory, "icu")
    site = federation.get_node_directory(site_id)
    results = []
    for declaration in ["", "columns.lactate.missing = [999]\n"]:
        (site / "records.toml").write_text(declaration)
        result = federation.run_command("records", "import", site)
        log_message(f"with {declaration!r}, records import exited with {result.returncode}: {result.stderr.strip()}")
        results.append(result.returncode)
    time.sleep(20)
    paid_count = len(federation.list_releases(site_id, "icu"))
    version = federation.get_tasks()["icu"]["latest_version"]
    federation.run_checked("task", "resume", federation.directory, "icu")
    require_within(lambda: federation.get_tasks()["icu"]["latest_version"] >= version + 3, 180, "3 further versions", 1)
    added_count = len(federation.list_releases(site_id, "icu")) - paid_count
    return added_count > 0, f"the imports exited with {results}; the site then took part in {added_count} of 3 rounds"


run_on_federation(TaskFederation, check_rule_export)
