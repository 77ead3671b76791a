"""Reads of one accepted payload fail with EIO on the regional leader; a follower has an intact copy.

Usage: PRODUCT [--control]. --control overwrites the same file with zeros instead, which the leader repairs.
"""

from cluster import FAIL_INODE_READS, Cluster
from harness.scenario import log_message, require_condition, run_on_federation


def run_test(cluster, is_control):
    cluster.initialize({"a": (3, 10)}, 'period = "5s"\ndeadline = "60s"\ngrace = "10s"', uses_disk_faults=True)
    for index in range(10):
        cluster.set_training_duration(f"a-site-{index}", "3s" if index < 5 else "9s")
    cluster.start_nodes()
    round_number = 1 + int(
        require_condition(cluster.wait_for_events("national", r"round (\d+): saved version", 200), "a version")[0][2]
    )
    require_condition(cluster.wait_for_events("a-replica", f"round {round_number}: opened", 30), "the round opens")
    leader = cluster.find_leader("a")
    old_files = set(leader.data_directory.glob("payloads/*"))
    require_condition(
        cluster.wait_for_events("a-site", f"round {round_number}: release delivered", 40, 5),
        "5 receipts",
    )
    payload = max(
        set(leader.data_directory.glob("payloads/*")) - old_files,
        key=lambda path: path.stat().st_mtime_ns,
    )
    if is_control:
        payload.write_bytes(bytes(payload.stat().st_size))
    else:
        leader.set_disk_fault(FAIL_INODE_READS, payload.stat().st_ino)
    holders = [
        node.name for node in cluster.list_replicas("a") if (node.data_directory / "payloads" / payload.name).exists()
    ]
    log_message(f"damaged {payload.name} on {leader.name}; copies: {holders}")
    outcome = cluster.wait_for_outcome(round_number, 30)
    if not outcome:
        print(cluster.get_status_text())
        outcome = cluster.wait_for_outcome(round_number, 70)
    print(*leader.read_log().splitlines()[-4:], sep="\n")
    lost_ids = cluster.list_receipt_holders(round_number) - cluster.list_included_sites(round_number)
    return not lost_ids, (
        f"{len(lost_ids)} receipts lost; leader replaced: {cluster.find_leader('a') is not leader}; "
        f"round {round_number}: {outcome}"
    )


run_on_federation(Cluster, run_test, 400)
