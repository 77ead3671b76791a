"""Empties one national follower after one bit of the running leader's Raft snapshot has flipped.

Usage: damaged_leader_snapshot.py PRODUCT [--control]. The control flips no bit.
The first snapshot requires about 170 rounds.
"""

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_on_federation, wait_until

REJOIN_TIMEOUT_S = 150


def run_test(federation, is_control):
    def list_files(node_id, pattern):
        return sorted(federation.get_data_directory(node_id).glob(f"raft/*/{pattern}"))

    def has_purged_log(node_id):
        return list_files(node_id, "sm/*.md5") and not list_files(node_id, "current/log_0-*")

    federation.create_federation(build_toml(), training_duration="100ms")
    federation.start_all_nodes()
    require_condition(wait_until(lambda: all(map(has_purged_log, federation.national_ids)), 900, 2), "no snapshot")
    latest = federation.pause_training()
    leader = federation.find_leader()
    follower = next(node_id for node_id in federation.national_ids if node_id != leader)
    if not is_control:
        for checksum_path in list_files(leader, "sm/*.md5"):
            content = bytearray(checksum_path.with_suffix("").read_bytes())
            content[len(content) // 2] ^= 1
            checksum_path.with_suffix("").write_bytes(content)
    log_size = len(federation.read_log(leader))
    federation.kill_processes(follower)
    federation.wipe_data(follower)
    federation.start_processes(follower)
    log_message("emptied", follower, "at version", latest)
    is_ready = bool(wait_until(lambda: federation.is_ready(follower), REJOIN_TIMEOUT_S))
    log_message("the leader's log since then:", repr(federation.read_log(leader)[log_size:]))
    return is_ready, (
        f"{follower} ready within {REJOIN_TIMEOUT_S} s: {is_ready}; leader {leader}, now "
        f"{federation.find_leader()}; {len(list_files(follower, 'tmp/*'))} rejected snapshots on its disk"
    )


run_on_federation(Federation, run_test, 1300)
