"""A site's data directory has a directory of an ended task that the site's user cannot read.

Usage: PRODUCT [--control]. --control leaves the directory readable. Requires root and setpriv.
The site runs without CAP_DAC_OVERRIDE, and the directory belongs to another user.
"""

import os
import time

from federation import Federation
from harness.scenario import log_message, require_within, run_on_federation, send_request

SITE_ID, METRICS_PORT = "a-site-8", 9100
WITHOUT_CAPABILITIES = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")


def run_test(federation, is_control):
    federation.initialize_nodes({"a": (1, 9)}, schedule='period = "2s"\ndeadline = "15s"\ngrace = "5s"')
    federation.append_policy(federation.site_ids, '[tasks."query-*"]\nshare = 0.01')
    federation.site_groups = {"sites": [site_id for site_id in federation.site_ids if site_id != SITE_ID]}
    federation.start_all_nodes()
    federation.start_process(SITE_ID, options=("--metrics", METRICS_PORT), prefix=WITHOUT_CAPABILITIES)
    federation.require_version(1)
    federation.add_query("query-1")
    require_within(lambda: federation.get_number("query-1") == 1, 90, "the query has a result")
    require_within(lambda: federation.get_latest()["site_count"] == 9, 60, "a version has 9 sites")

    directory = federation.get_data_directory(SITE_ID) / "tasks" / "query-0" / "records"
    directory.mkdir(mode=0o700, parents=True)
    if not is_control:
        os.chown(directory, 12345, 12345)
    time.sleep(6)
    first_number = federation.get_number()
    time.sleep(30)
    latest = federation.get_latest()
    log_message(federation.read_log(SITE_ID)[-2500:])
    log_message(federation.get_status_text())
    return (
        latest["site_count"] == 9,
        (
            f"{latest['version'] - first_number} versions in 30 s, the last with {latest['site_count']} of 9 sites; "
            f"the site's /readyz answers {send_request(METRICS_PORT, '/readyz')[0]}"
        ),
    )


run_on_federation(Federation, run_test, 500)
