"""O1, O2, R4: `backup` omits the readers, so a restore of both tiers invalidates every reader's token.

Both tiers are backed up after `reader add`, lose their disks and are restored. In the control, the region keeps its
disk.
"""

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, require_condition, require_within, run_on_federation, wait_until

BACKED_UP_IDS = ["national-0", "a-replica-0"]


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)]))
    with open(federation.get_node_directory("national-1") / "node.toml", "a") as config:
        config.write("http.require_token = true\n")
    federation.start_all_nodes()
    federation.require_version(2)
    federation.pause_training()
    token = federation.run_checked("reader", "add", federation.operator, "alice", "--scope", "status,models")

    def read_latest():
        return federation.fetch_json("/v1/models/latest", "national-1", {"Authorization": f"Bearer {token}"})[0]

    require_condition(read_latest() == 200, "the token is refused before the backup")
    for node_id in BACKED_UP_IDS:
        federation.require_backup(node_id)

    restored_ids = BACKED_UP_IDS[:1] if is_control else BACKED_UP_IDS
    federation.replace_disks(*federation.national_ids, *restored_ids[1:], restored_ids=restored_ids)
    require_within(lambda: read_latest() in (200, 401, 403), 60, "national-1 answers")
    is_accepted = wait_until(lambda: read_latest() == 200, 30, 1)
    log_message("status:", federation.list_problems())
    readers = describe_result(federation.run_command("reader", "list", federation.operator))
    return bool(is_accepted), f"GET /v1/models/latest with the token: {read_latest()}; reader list: {readers}"


run_on_federation(Federation, run_test)
