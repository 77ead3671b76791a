"""While the sites train, a regional leader's free disk space falls to 4 MiB. Its two followers are healthy.

Usage: PRODUCT [--control]. --control leaves 40 MiB.
"""

import time

from cluster import Cluster
from harness.scenario import log_message, require_condition, run_on_federation


def run_test(cluster, is_control):
    cluster.initialize(
        {"a": (3, 8)},
        'period = "25s"\ndeadline = "50s"\ngrace = "10s"',
        model="dimension = 4000000",
    )
    for node in cluster.list_replicas("a"):
        node.mount_tmpfs(256)
    cluster.start_nodes()
    require_condition(cluster.wait_for_events("national", r"round \d+: saved version", 200), "a version")
    # The pause is the idle time that the default period has: the region finishes copying the version's files.
    require_condition(cluster.run_command("pause", cluster.root).returncode == 0, "pause")
    round_number = int(cluster.find_events("national", r"round (\d+): opened")[-1][2]) + 1
    require_condition(cluster.wait_for_outcome(round_number - 1, 70), "the round in progress ends")
    time.sleep(25)
    require_condition(cluster.run_command("resume", cluster.root).returncode == 0, "resume")
    require_condition(cluster.wait_for_events("a-replica", f"round {round_number}: opened", 40), "the round opens")
    leader = cluster.find_leader("a")
    free_size = (40 if is_control else 4) << 20
    leader.fill_disk(free_size)
    require_condition(
        not cluster.find_events("a-replica", f"round {round_number}: sealed"),
        "the disk fills before the seal",
    )
    log_message(f"{leader.name} has {free_size} bytes free in round {round_number}")
    outcome = cluster.wait_for_outcome(round_number, 30)
    if not outcome:
        print(
            cluster.get_status_text(),
            f"{leader.name} answers /readyz with 200: {leader.is_ready()}",
        )
        outcome = require_condition(cluster.wait_for_outcome(round_number, 70), "the round ends")
    lost_ids = cluster.list_receipt_holders(round_number) - cluster.list_included_sites(round_number)
    failure_count = leader.read_log().count("DeliverSummary failed")
    return (
        not lost_ids,
        f"{len(lost_ids)} receipts lost; {failure_count} 'DeliverSummary failed' lines; round {round_number}: {outcome}",
    )


run_on_federation(Cluster, run_test, 500)
