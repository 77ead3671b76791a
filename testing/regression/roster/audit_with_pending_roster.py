#!/usr/bin/env python3
"""O12: audit must not report a violation (exit 3) for a valid history.

A renewal of the national keys is published during a round, and the audit is given that published roster.
--control gives it the previous roster.
"""

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation, wait_until

SLOW_SITE_ID = "north-site-8"


def check_audit(federation, is_control):
    federation.initialize_nodes(build_toml(regions=(("north", 1, 9),), period="20m", deadline="15m", grace="3m"))
    # One slow hospital keeps round 1 open.
    with open(federation.get_node_directory(SLOW_SITE_ID) / "policy.toml", "a") as policy:
        policy.write('training_duration = "7m"\n')
    federation.start_nodes()
    previous_roster = federation.roster
    request = federation.renew_keys("national-0")
    require_condition(wait_until(lambda: "round 1: spec" in federation.read_log("national-0"), 240), "no round 1")
    federation.change_roster("--replace", request)
    result = federation.run_audit(roster=previous_roster if is_control else federation.roster)
    require_condition(federation.get_latest()["version"] == 0, "round 1 ended before the audit")
    return (
        result.returncode != 3,
        f"audit exited with {result.returncode}: {result.stdout.splitlines()[-1]}",
    )


run_on_federation(Federation, check_audit)
