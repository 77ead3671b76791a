#!/usr/bin/env python3
"""Usage: startup_withdrawal.py PRODUCT [--control]

north-site-8 has training_duration = "30s", so its start-up ends 30 s after it began to read its records. The records
file is deleted during that wait, over 10 s before the site joins the open round. The site must record no release.
In the control, the file is deleted 10 s before the round opens, but after the start-up.
"""

import os
import time
from pathlib import Path

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until

SITE_ID = "north-site-8"


def has_snapshot(process_id):
    try:
        return any(
            "/records" in target and target.endswith(".tmp (deleted)")
            for target in map(os.readlink, Path(f"/proc/{process_id}/fd").iterdir())
        )
    except OSError:
        return False


def run_test(arguments, work_directory):
    for index in range(9):
        (work_directory / f"{index}.csv").write_text(
            "diagnosis,readmitted\n" + "".join(f"A{row % 10},{int(row % 7 == 0)}\n" for row in range(500))
        )
    sites = ", ".join(f'{{ csv = "{index}.csv" }}' for index in range(9))
    federation = Federation(
        arguments.product,
        work_directory,
        f"""name = "test"
[model]
dimension = 4000
[privacy]
planned_rounds = 10
[schedule]
period = "2s"
deadline = "120s"
max_rounds = 1
start_paused = true
check_in_window = "3s"
[records]
label = "readmitted"
categorical = ["diagnosis"]
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = [{sites}]
""",
    )
    site_ids = federation.list_nodes("*-site-*")
    for site_id in site_ids:
        federation.update_policy(site_id, training_duration="30s" if site_id == SITE_ID else "75s")
    federation.start_servers()
    federation.start_process(*site_ids[:8])
    require_condition(
        wait_until(lambda: "north-site-7 - started" in federation.read_log("north-site-0"), 120),
        "no start",
    )
    federation.start_process(SITE_ID)
    require_condition(
        wait_until(lambda: has_snapshot(federation.processes[SITE_ID].pid), 120),
        "no records snapshot",
    )

    def wait_for_start():
        # A site that notices the deletion may also exit.
        require_condition(
            wait_until(
                lambda: (
                    "started in region" in federation.read_log(SITE_ID)
                    or federation.processes[SITE_ID].poll() is not None
                ),
                150,
            ),
            "the site did not start",
        )

    if arguments.control:
        wait_for_start()
    else:
        time.sleep(8)
    (work_directory / "8.csv").unlink()
    print("deleted at", time.strftime("%H:%M:%S", time.gmtime()))
    time.sleep(10)
    federation.run_checked("resume", federation.directory)
    wait_for_start()
    federation.require_version(1, 200)
    print(federation.read_log(SITE_ID))
    is_listed = any(contribution["site"] == SITE_ID for contribution in federation.get_version(1)["contributions"])
    return (
        not is_listed,
        f"version 1 {'lists' if is_listed else 'does not list'} a release trained on the deleted file",
    )


run_scenario(run_test)
