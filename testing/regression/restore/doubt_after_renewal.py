"""S3: a site and its aggregators renew their keys; later the site and its region lose their data directories.

The national tier keeps the site's last signed header. The control renews no key.
"""

import time

from operations import create_federation, read_ledger, train_versions, wait_for_reconciliation

from federation import describe_result
from harness.scenario import log_message, run_scenario, wait_until

SITE_ID = "north-site-0"
REPLICA_ID = "north-replica-0"


def run_test(arguments, work_directory):
    federation = create_federation(arguments.product, work_directory, national_replicas=1, site_count=9)
    site_directory = federation.get_node_directory(SITE_ID)
    federation.start_all_nodes()
    federation.require_version(2)
    federation.run_checked("backup", federation.get_node_directory(REPLICA_ID), work_directory / "region-backup")
    federation.run_checked("backup", site_directory, work_directory / "site-backup")
    if not arguments.control:
        for node_id in arguments.renew:
            federation.run_checked("enrol", "rekey", federation.get_node_directory(node_id))
        federation.run_checked(
            "roster",
            "sign",
            "--root-key",
            federation.directory / "root.key",
            "--from",
            federation.directory / "roster",
            "-o",
            work_directory / "roster-2",
            "--replace",
            *federation.directory.glob("nodes/*/keys-*/*.request"),
        )
        federation.run_checked("roster", "publish", federation.directory, work_directory / "roster-2")
    federation.require_version(federation.get_latest_number() + 10)
    federation.pause_training()
    expected = read_ledger(federation, SITE_ID)
    log_message(f"before the loss: {expected}")
    for attempt in range(1, 5):
        federation.stop_processes("sites", REPLICA_ID)
        federation.delete_data(SITE_ID, REPLICA_ID)
        federation.run_checked("restore", federation.get_node_directory(REPLICA_ID), work_directory / "region-backup")
        federation.run_checked("restore", site_directory, work_directory / "site-backup")
        restored = read_ledger(federation, SITE_ID)
        federation.start_processes("sites", REPLICA_ID)
        wait_until(lambda: read_ledger(federation, SITE_ID) not in (None, restored), 90, 1)
        time.sleep(5)
        ledger = wait_for_reconciliation(federation, SITE_ID)
        log_message(f"restore {attempt}: {ledger}")
        if ledger["doubts"] or ledger["total"] != expected["total"]:
            break
    else:
        return True, f"the total {expected['total']} was recovered after each of {attempt} restores"
    train_versions(federation, 3)
    ledger = read_ledger(federation, SITE_ID)
    log_message(describe_result(federation.run_command("ledger", site_directory)))
    federation.stop_processes("sites")
    federation.start_processes("sites")
    train_versions(federation, 3)
    return not ledger["doubts"] and ledger["total"] >= expected["total"], (
        f"expected total {expected['total']}; 3 versions after restore {attempt}: {ledger}; "
        f"after a further restart: {read_ledger(federation, SITE_ID)}"
    )


run_scenario(
    run_test,
    900,
    lambda parser: parser.add_argument("--renew", nargs="+", default=[SITE_ID, REPLICA_ID, "national-0"]),
)
