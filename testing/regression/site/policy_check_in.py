#!/usr/bin/env python3
"""Usage: policy_check_in.py PRODUCT [--control] [--min-sites]

Two regions of 14 sites; min_sites is the default, 14. Five sites in each region lower epsilon in their own policy.toml
(or, with --min-sites, raise min_sites above every possible floor), so they decline every spec. The other 18 exceed
min_sites, so their rounds must be saved. In the control, the 10 sites are not started.
"""

import sys

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until

ROUND_COUNT = 6
TOML = f"""name = "test"
record_count = 500
[model]
dimension = 4000
[privacy]
epsilon = 3
planned_rounds = {ROUND_COUNT}
[schedule]
period = "2s"
deadline = "60s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = 14
[[regions]]
id = "south"
replicas = 1
sites = 14
"""


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, TOML)
    strict_ids = [f"{region}-site-{index}" for region in ("north", "south") for index in range(9, 14)]
    for site_id in strict_ids:
        federation.update_policy(site_id, **({"min_sites": 25} if "--min-sites" in sys.argv else {"epsilon": 2}))
    federation.start_servers()
    federation.start_process(
        *[site_id for site_id in federation.list_nodes("*-site-*") if not (arguments.control and site_id in strict_ids)]
    )
    wait_until(lambda: "BUDGET_EXHAUSTED" in federation.read_log("north-site-0"), 240)
    ledger = federation.read_ledger("north-site-0")
    version_count = federation.get_latest_number()
    require_condition(version_count >= 0, "the read API does not answer")
    print(federation.run_command("status", federation.directory).stdout)
    return (
        version_count > 0 and len(ledger["releases"]) - version_count <= 1,
        (
            f"north-site-0 paid for {len(ledger['releases'])} of {ROUND_COUNT} planned releases "
            f"(epsilon {ledger['budget']['epsilon_spent']:.2f} of 3), and {version_count} versions were saved"
        ),
    )


run_scenario(run_test)
