"""With two regions, a site is omitted after about 5 s of silence although the receipts need the other region.

north-site-0 has an outage of 10 s, while `west` still waits for a slow site. Without `west` the receipts miss the floor,
so `north` must wait 30 s. The control has a third region, and there too the receipts miss the floor without `west`.
"""

from federation import TaskFederation
from harness.scenario import log_message, run_scenario

OUTAGE_MS, SITE_ID = 10_000, "north-site-0"


def check_omission(arguments, work_directory):
    region_sizes = {"north": 10, "west": 10, **({"south": 10} if arguments.control else {})}
    federation = TaskFederation(arguments.product, work_directory, region_sizes, "planned_rounds = 10", "")
    federation.update_policy("west-site-0", training_duration="16s")
    federation.update_policy(SITE_ID, training_duration="3s")
    federation.start_with_separate_site(SITE_ID)
    federation.require_log_lines("round 1: spend recorded", "sites")
    federation.start_site_outage(OUTAGE_MS)
    version = federation.require_version(1)
    for line in federation.find_in_logs(".*round 1: (?:spec has|sealed).*", "north-replica-0", "national-0"):
        log_message(line)
    return (
        version["site_count"] == len(federation.site_ids),
        f"version 1 lists {version['site_count']} of {len(federation.site_ids)} sites; floor {version['privacy']['floor']}",
    )


run_scenario(check_omission, 300)
