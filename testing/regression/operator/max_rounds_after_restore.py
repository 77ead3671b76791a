"""O4, T5: after a national restore, the free retries of an unjoined query count against `main`'s max_rounds.

`main` has had 1 or 2 of its 7 rounds when a query that no site joins is retried 6 times and closed. Then the national
group is restored from an earlier backup. The control leaves out the restore.
"""

from operator_federation import Federation, build_toml

from harness.scenario import log_message, require_condition, require_within, run_on_federation

MAX_ROUNDS = 7
RETRY_COUNT = 6


def get_main_task(federation):
    return next((task for task in federation.get_status()["tasks"] if task["id"] == "main"), {})


def run_test(federation, is_control):
    privacy, schedule = f"planned_rounds = {MAX_ROUNDS}\nshare = 0.5", f'period = "5s"\nmax_rounds = {MAX_ROUNDS}'
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)], 3, privacy, schedule))
    federation.start_all_nodes()
    federation.require_version(1)
    federation.pause_training()
    paused_version = federation.get_latest_number()
    require_condition(paused_version < MAX_ROUNDS - 1, f"main already has version {paused_version}")
    federation.require_backup("national-0")

    query_file = federation.work_directory / "query.toml"
    query_file.write_text('statistics = [{ type = "count" }]\n')
    federation.run_command("query", federation.operator, query_file, "--share", 0.01, "--id", "q", "--yes", "--wait", 1)
    require_within(
        lambda: federation.get_status()["groups"][0]["round"] >= paused_version + RETRY_COUNT, 180, "the retries", 1
    )
    federation.run_checked("task", "close", federation.operator, "q")
    federation.pause_training()
    log_message("before:", get_main_task(federation))

    if not is_control:
        federation.replace_disks(*federation.national_ids, restored_ids=["national-0"])
    log_message("after:", get_main_task(federation))
    federation.run_checked("resume", federation.operator)
    require_within(lambda: get_main_task(federation).get("state") == "finished", 120, "main finishes", 1)
    federation.wait_for_version(MAX_ROUNDS, 10)
    latest, release_count = federation.get_latest_number(), len(federation.read_ledger("a-site-0")["releases"])
    return (
        latest == MAX_ROUNDS,
        (
            f"main finished at version {latest} of {MAX_ROUNDS}, after {release_count} releases of a site; "
            f"status: {federation.list_problems()}"
        ),
    )


run_on_federation(Federation, run_test)
