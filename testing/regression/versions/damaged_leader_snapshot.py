"""Empties one national follower after one bit of the running leader's Raft snapshot has flipped.

Usage: damaged_leader_snapshot.py PRODUCT [--control]. The control flips no bit.
The first snapshot requires about 170 rounds.
"""

from cluster import build_toml, print_log, require_condition, run_scenario, wait_until

REJOIN_TIMEOUT_S = 150


def run_test(cluster, is_control):
    def list_files(node_id, pattern):
        return sorted(cluster.get_data_directory(node_id).glob(f"raft/*/{pattern}"))

    def has_purged_log(node_id):
        return list_files(node_id, "sm/*.md5") and not list_files(node_id, "current/log_0-*")

    cluster.create_federation(build_toml(), training_duration="100ms")
    cluster.start_all_nodes()
    require_condition(wait_until(lambda: all(map(has_purged_log, cluster.nationals)), 900, 2), "no snapshot")
    latest = cluster.pause_training()
    leader = cluster.find_leader()
    follower = next(node_id for node_id in cluster.nationals if node_id != leader)
    if not is_control:
        for checksum_path in list_files(leader, "sm/*.md5"):
            content = bytearray(checksum_path.with_suffix("").read_bytes())
            content[len(content) // 2] ^= 1
            checksum_path.with_suffix("").write_bytes(content)
    log_size = len(cluster.read_log(leader))
    cluster.kill_nodes(follower)
    cluster.wipe_data(follower)
    cluster.start_nodes(follower)
    print_log("emptied", follower, "at version", latest)
    is_ready = bool(wait_until(lambda: cluster.is_ready(follower), REJOIN_TIMEOUT_S))
    print_log("the leader's log since then:", repr(cluster.read_log(leader)[log_size:]))
    return is_ready, (
        f"{follower} ready within {REJOIN_TIMEOUT_S} s: {is_ready}; leader {leader}, now "
        f"{cluster.find_leader()}; {len(list_files(follower, 'tmp/*'))} rejected snapshots on its disk"
    )


run_scenario(run_test, 1300)
