"""A stopped site whose directory is moved together with its unchanged export must go on using that export.

In the control, the directory stays.
"""

import time

from single_site import SITE_ID, SingleSite

from harness.scenario import require_within, run_on_federation


def check_move(federation, is_control):
    text = "mrn,ward,creatinine,readmitted\n" + "".join(f"{1 + row},a,{1 + row % 4},{row % 2}\n" for row in range(300))
    federation.create_site(text)
    config_path = federation.site_directory / "node.toml"
    config = config_path.read_text()
    config_path.write_text(
        "".join('records.csv = "records.csv"\n' if "export-0.csv" in line else line for line in config.splitlines(True))
    )
    (federation.site_directory / "records.csv").write_text(text)
    federation.start_site()
    federation.stop_processes(SITE_ID)
    if not is_control:
        federation.directory = federation.directory.rename(federation.work_directory / "moved")
    federation.start_processes(SITE_ID)
    require_within(lambda: federation.count_loads() > 1, 120, "the second start")
    time.sleep(5)
    errors = [line for line in federation.read_log(SITE_ID).splitlines() if "declines rounds" in line]
    return not errors, f"declines: {errors}"


run_on_federation(SingleSite, check_move)
