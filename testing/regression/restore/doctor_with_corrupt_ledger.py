"""O8: runs `doctor` for a site that refuses to start, because its ledger is truncated. The control keeps it intact."""

import os

from operations import create_federation

from federation import describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

SITE_ID = "north-site-0"


def run_test(arguments, work_directory):
    federation = create_federation(arguments.product, work_directory, national_replicas=1)
    federation.start_processes("north-replica-0", SITE_ID)
    require_condition(
        wait_until(
            lambda: (
                "started in region" in federation.read_log(SITE_ID) and federation.fetch_path("0", "north-replica-0")[0]
            ),
            90,
        ),
        "the nodes did not start",
    )
    federation.stop_processes(SITE_ID)
    if not arguments.control:
        os.truncate(federation.get_data_directory(SITE_ID) / "ledger.db", 5000)
        federation.start_processes(SITE_ID)
        require_condition(federation.processes[SITE_ID].wait(60) != 0, "the site accepted the truncated ledger")
        log_message(federation.read_log(SITE_ID).splitlines()[-1])
    result = federation.run_command("doctor", federation.get_node_directory(SITE_ID))
    log_message(describe_result(result))
    return (
        result.returncode == (0 if arguments.control else 1),
        f"doctor exits with {result.returncode}; mentions the ledger: {'ledger' in result.stdout.lower()}",
    )


run_scenario(run_test, 300)
