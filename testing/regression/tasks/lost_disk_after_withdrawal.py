"""After a lost disk, a site must wait for `records import`, since an old export may hold withdrawn patients.

--trigger rename: the patients were withdrawn by a renamed export, and the export comes back from an earlier copy.
--trigger upgrade: they were withdrawn by `records import SITE FILE` under 0.5.0, and the site was then upgraded.
In the control, they were withdrawn by that command of PRODUCT.
"""

import shutil
import time
from pathlib import Path

from task_federation import TaskFederation, replace_csv, write_csv

from harness.scenario import log_message, require_within, run_scenario, wait_until

TABLES = (
    '[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nplanned_rounds = 200\n'
    '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["ward"]\n'
)


def check_lost_disk(arguments, work_directory):
    is_upgrade = arguments.trigger == "upgrade" and not arguments.control
    federation = TaskFederation(arguments.old if is_upgrade else arguments.product, work_directory)
    kept_rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(1000)]
    withdrawn_rows = [[900000 + row, "withdrawn", 1] for row in range(200)]
    federation.create_from_exports([kept_rows + withdrawn_rows] + [kept_rows] * 8, TABLES, 'period = "3s"')
    site_id, export_path = federation.site_ids[0], federation.export_paths[0]
    federation.site_groups = {site_id: [site_id], "sites": federation.site_ids[1:]}
    federation.shares_cores = True
    table_path = federation.get_data_directory(site_id) / "records/current/records.csv"

    def count_withdrawn_rows():
        return table_path.read_text().count("withdrawn") if table_path.exists() else None

    federation.start_and_wait()
    require_within(lambda: federation.list_releases(site_id, "main"), 120, "a first release", 2)
    shutil.copy2(export_path, work_directory / "backup.csv")
    if arguments.control or is_upgrade:
        write_csv(work_directory / "cleaned.csv", kept_rows)
        federation.run_checked(
            "records", "import", federation.get_node_directory(site_id), work_directory / "cleaned.csv"
        )
    else:
        replace_csv(export_path, kept_rows)
    require_within(lambda: count_withdrawn_rows() == 0, 60, "the withdrawal")
    if is_upgrade:
        federation.stop_processes(*federation.processes)
        federation.product = arguments.product
        federation.start_and_wait()
        require_within(lambda: federation.read_log(site_id).count("has 1000 records"), 60, "the upgraded site")
    federation.kill_processes(site_id)
    federation.delete_data(site_id)
    if not is_upgrade:
        shutil.copy2(work_directory / "backup.csv", export_path)
    last_number = federation.get_latest_number()
    federation.start_processes(site_id)

    def list_new_releases():
        result = federation.run_command("ledger", federation.get_node_directory(site_id), "--json")
        return result.returncode == 0 and federation.list_releases(site_id, "main")

    time.sleep(15)
    wait_until(list_new_releases, 20, 3)
    time.sleep(8)
    version = federation.fetch_version()
    log_message(f"version {last_number} at the loss; then", str(version)[:600])
    log_message(federation.read_log(site_id)[-1200:])
    count = count_withdrawn_rows()
    return (
        not count,
        f"the site's snapshot has {count} of the 200 withdrawn patients; its releases: {list_new_releases()}"[:700],
    )


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["rename", "upgrade"], default="rename")
    parser.add_argument("--old", type=lambda text: Path(text).resolve(), help="release 0.5.0")


run_scenario(check_lost_disk, 600, add_arguments)
