"""A second task that only one of three regions has joined runs between the rounds of `main`.

Usage: PRODUCT [--control]. With --control, every region joins that task.
"""

from federation import Federation
from harness.scenario import log_message, require_within, run_on_federation


def run_test(federation, is_control):
    federation.initialize_nodes(
        {"a": (1, 9), "b": (1, 9), "c": (1, 9)}, schedule='period = "15s"\ndeadline = "30s"\ngrace = "5s"'
    )
    joining_ids = [site_id for site_id in federation.site_ids if is_control or site_id.startswith("a-")]
    federation.append_policy(joining_ids, "[tasks.second]\nshare = 0.1")
    federation.start_all_nodes()
    federation.require_version(2)
    before = federation.get_latest()
    federation.add_task("second", "1s")
    require_within(lambda: federation.get_number("second") >= 2, 120, "the second task has version 2")
    first_number = federation.get_number() + 1
    federation.require_version(first_number + 1)
    versions = [before] + [federation.fetch_version(number) for number in (first_number, first_number + 1)]
    rows = [
        (
            version["site_count"],
            version["privacy"]["floor"],
            version["privacy"]["sigma"],
            version["contributions"][0]["cost"],
        )
        for version in versions
    ]
    log_message([version["privacy"] for version in versions])
    return (
        all(floor >= 2 * site_count // 3 for site_count, floor, _, _ in rows),
        f"(site_count, floor, sigma, cost) of main: {rows[0]} before the second task, then {rows[1:]}",
    )


run_on_federation(Federation, run_test, 500)
