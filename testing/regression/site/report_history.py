#!/usr/bin/env python3
"""Usage: report_history.py PRODUCT [--control]

24 sites spend epsilon 3 in two rounds. Then the consortium removes a region of 16, and north-site-1 lowers epsilon to 1
in policy.toml. Releases cannot be recalled, so `privacy report` must not state a lower epsilon than they have already
cost. The control makes neither change.
"""

import math
import re

from federation import Federation
from harness.scenario import require_condition, run_scenario

TOML = """name = "test"
record_count = 500
[model]
dimension = 4000
[privacy]
epsilon = 3
planned_rounds = 2
min_sites = 8
[schedule]
period = "2s"
deadline = "60s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = 8
[[regions]]
id = "south"
replicas = 1
sites = 16
"""


def compute_epsilon(rho, delta=1e-6):
    orders = (1 + 1.001**exponent for exponent in range(-5000, 8000))
    return min(order * rho + math.log(1 - 1 / order) - math.log(order * delta) / (order - 1) for order in orders)


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, TOML)
    federation.start_servers()
    federation.start_process(*federation.list_nodes("*-site-*"))
    federation.require_version(2)
    # With only the site's own noise, a release costs h times its ledger cost, where h is nine tenths of its floor.
    own_noise_rho = 0
    for version in map(federation.get_version, (1, 2)):
        floor = version["privacy"]["floor"]
        own_noise_rho += sum(
            (floor - math.ceil(floor / 10)) * contribution["cost"] / 1e12
            for contribution in version["contributions"]
            if contribution["site"] == "north-site-0"
        )
    if not arguments.control:
        federation.publish_roster("--remove-region", "south")
        federation.run_checked("enrol", "install", federation.get_node_directory("north-site-0"), federation.roster)
        federation.update_policy("north-site-1", epsilon=1)
    federation.stop_processes("north-site-0")
    reports = [
        federation.run_checked("privacy", "report", federation.get_node_directory(f"north-site-{index}"))
        for index in (0, 1)
    ]
    print(reports[1].split("## Who must")[0])
    reported_collusion = float(re.search(r"All other hospitals \| ([\d.]+)", reports[0])[1])
    reported_guarantee = float(re.search(r"\*\*Epsilon ([\d.]+)", reports[1])[1])
    expected_collusion = compute_epsilon(own_noise_rho)
    spent = federation.read_ledger("north-site-1")["budget"]["epsilon_spent"]
    require_condition(own_noise_rho > 0 and spent > 1, "the sites took part in no round")
    return (
        reported_collusion >= expected_collusion - 0.01 and reported_guarantee >= spent - 0.01,
        (
            f"'All other hospitals' is {reported_collusion} (published releases: {expected_collusion:.3f}); "
            f"the guarantee is epsilon {reported_guarantee} (spent: {spent:.3f})"
        ),
    )


run_scenario(run_test)
