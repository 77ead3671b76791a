"""O15, O16: after any national recovery, one file that is lost later keeps every restarted national replica unready.

An old version's manifest is deleted on every node. The control has had no national recovery before.
"""

from operator_federation import Federation, build_toml, get_file_name

from harness.scenario import log_message, require_within, run_on_federation, send_request, wait_until

METRICS_PORT = 19000


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)]))
    federation.start_all_nodes()
    federation.require_version(3)
    if not is_control:
        federation.replace_disks(*federation.national_ids)
    federation.require_version(6)
    federation.pause_training()
    name = get_file_name(federation.fetch_version(2)["artifacts"]["manifest"])

    def restart_replica():
        federation.stop_processes("national-1")
        federation.start_processes("national-1", options=("--metrics", METRICS_PORT))
        return wait_until(lambda: send_request(METRICS_PORT, "/readyz")[0] == 200, 60)

    require_within(restart_replica, 1, "national-1 is ready before the loss")
    for node_id in [*federation.national_ids, "a-replica-0"]:
        (federation.get_data_directory(node_id) / "payloads" / name).unlink()
    is_ready = bool(restart_replica())
    status = federation.get_status()
    log_message(status["groups"][0]["replicas"], status["problems"])
    return is_ready, f"national-1 is ready within 60 s of its restart: {is_ready}"


run_on_federation(Federation, run_test)
