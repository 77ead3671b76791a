"""A site that is reconnecting when its region returns from a standby keeps dialling that standby for 14 s.

The replica of `north` is paused until the region moves, so it returns at the end of that round. All nodes are healthy
when the next round opens, which must therefore list every site. The connections of one site are reset for 1.9 s at the
end of the first round. The control has no such outage.
"""

import signal
import time

from federation import TaskFederation
from harness.scenario import log_message, require_condition, require_within, run_scenario

REGION_SIZES = {"north": 10, "south": 10, "west": 10}
ROUND_S, OUTAGE_MS, SITE_ID = 17, 1900, "north-site-0"


def check_site_counts(arguments, work_directory):
    federation = TaskFederation(
        arguments.product,
        work_directory,
        REGION_SIZES,
        "planned_rounds = 100\nmin_sites = 8\nfloor_fraction = 0.3",
        'period = "0s"',
    )
    # This site keeps each round open until `north` has been healthy for 6 s, after which the region may return.
    federation.update_policy("west-site-0", training_duration=f"{ROUND_S}s")
    federation.start_with_separate_site(SITE_ID)
    federation.require_log_lines("round 1: spec has", "north-replica-0")
    federation.send_signal(signal.SIGSTOP, "north-replica-0")
    federation.require_log_lines("round 1: region north is now served by group south", "national-0")
    federation.send_signal(signal.SIGCONT, "north-replica-0")
    time.sleep(federation.get_log_time("round 1: spec has", "west-replica-0") + ROUND_S - 0.4 - time.time())
    if not arguments.control:
        federation.start_site_outage(OUTAGE_MS)
    outage_start, return_line = time.time(), "round 1: region north is now served by group north"
    federation.require_log_lines(return_line, "national-0", timeout_s=30)
    return_delay_s = federation.get_log_time(return_line, "national-0") - outage_start
    require_condition(
        arguments.control or 0 < return_delay_s < 1.6, f"return_delay_s={return_delay_s:.2f} is outside the outage"
    )
    version = require_within(lambda: federation.fetch_record(2), 90, "version 2")
    missing_ids = sorted(set(federation.site_ids) - {entry["site"] for entry in version["contributions"]})
    for line in federation.find_in_logs(".*has not adopted.*", "sites", SITE_ID):
        log_message(line)
    return (
        not missing_ids,
        f"the round after the return lists {version['site_count']} of 30 sites; missing: {missing_ids}",
    )


run_scenario(check_site_counts, 400)
