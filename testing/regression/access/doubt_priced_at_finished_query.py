"""A doubt over rounds of main is priced at the allowance of a query that finished, and was paid, before them.

main has 50% of the cap in 400 rounds, and query-1 has 30%. One site is off for 4 rounds of main. It, its region and the
national group then lose their disks, and its operator accepts the largest spend. --control runs no query.
"""

import time

from federation import QUERY, Federation
from harness.scenario import log_message, require_within, run_on_federation

LOST_ID, MAIN_ALLOWANCE = "a-site-8", 0.5 / 400


def check_doubt(federation, is_control):
    federation.initialize_nodes({"a": (1, 9), "b": (1, 8)}, schedule='period = "1s"\nstart_paused = true')
    federation.update_policy(*federation.site_ids, training_duration="500ms")
    federation.append_policy(federation.site_ids, '[tasks."query-*"]\nshare = 0.3')
    federation.site_groups = {"sites": [site_id for site_id in federation.site_ids if site_id != LOST_ID]}
    federation.start_all_nodes()
    federation.start_processes(LOST_ID)
    federation.require_version(0)
    require_within(lambda: len(federation.find_events("", "started in region")) == 17, 90, "the start of all sites")
    query_file = federation.work_directory / "query.toml"
    query_file.write_text(QUERY)

    def run_query(query_id, share):
        return federation.run_command(
            "query", federation.directory, query_file, "--id", query_id, "--share", share, "--yes", "--wait", 60
        )

    def read_shares():
        """Returns the ledger, and its spend as a fraction of the cap."""
        ledger = federation.read_ledger(LOST_ID)
        return ledger, ledger["budget"]["rho_spent"] / ledger["budget"]["rho_cap"]

    if not is_control:
        log_message("query-1 exited with", run_query("query-1", 0.3).returncode)
        log_message(federation.run_checked("task", "close", federation.directory, "query-1"))
    federation.run_checked("resume", federation.directory)
    federation.require_version(2)
    federation.stop_processes(LOST_ID)
    federation.require_version(federation.get_number() + 4)
    federation.run_checked("pause", federation.directory)
    time.sleep(3)
    _, true_share = read_shares()
    federation.kill_processes("national-0", "a-replica-0")
    federation.delete_data("national-0", "a-replica-0", LOST_ID)
    federation.start_processes("national-0", "a-replica-0", LOST_ID)
    federation.require_version(6)
    federation.run_checked("resume", federation.directory)
    require_within(lambda: "in doubt" in federation.read_log(LOST_ID), 90, "a doubt")
    log_message(federation.run_checked("ledger", federation.get_node_directory(LOST_ID), "--accept-max-spend"))
    ledger, charged_share = read_shares()
    round_count = ledger["doubts"][-1]["last_round"] - ledger["doubts"][-1]["first_round"] + 1
    time.sleep(10)
    log_message(federation.run_checked("task", "list", federation.directory))
    second_query = run_query("query-2", 0.05)
    log_message(f"query-2 exited with {second_query.returncode}: {second_query.stderr[-300:]}")
    return (
        charged_share <= true_share + (round_count + 1) * MAIN_ALLOWANCE and second_query.returncode == 0,
        (
            f"the site had spent {true_share:.2%} of its cap; after {round_count} rounds in doubt it has {charged_share:.2%};"
            f" a query of 5% exits with {second_query.returncode}"
        ),
    )


run_on_federation(Federation, check_doubt, 400)
