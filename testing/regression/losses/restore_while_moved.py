#!/usr/bin/env python3
"""C7, O4, P8: a region that is at its standby during a national restore must join the later rounds.

South's replica stops, and north serves its sites. The national replica then loses its disk, and both start.
--control keeps the national disk.
"""

from loss_federation import Federation, build_toml

from harness.scenario import log_message, run_scenario, wait_until


def run_test(arguments, work_directory):
    schedule = f'period = "{arguments.period_s}s"\ndeadline = "25s"\ngrace = "5s"'
    federation = Federation(
        arguments.product, work_directory, build_toml({"north": (1, 8), "south": (1, 8)}, schedule=schedule)
    )
    federation.start_all_nodes()
    federation.require_version(1)
    federation.stop_processes("south-replica-0")
    number = federation.require_version(2)["version"]
    federation.kill_processes("national-0")
    if not arguments.control:
        federation.delete_data("national-0")
    federation.start_processes("national-0", "south-replica-0")
    wait_until(lambda: federation.get_latest_number() >= number + 2, 3 * arguments.period_s + 60, 1)
    site_counts = [(federation.fetch_version(number + offset) or {}).get("site_count") for offset in (0, 1, 2)]
    for _, message in federation.find_events("national-*", "(refused|left out|served by|saved version)"):
        log_message(message)
    log_message(federation.describe_status()[:900])
    return site_counts == [16] * 3, f"sites in version {number} and in the next two: {site_counts}"


run_scenario(run_test, 500, lambda parser: parser.add_argument("--period-s", type=int, default=20))
