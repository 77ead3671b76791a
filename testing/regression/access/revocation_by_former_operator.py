"""A second operator revokes a reader and later leaves. Then the national group is restored without a backup.

Usage: PRODUCT [--control]. With --control, that operator stays in the roster.
"""

import time

from federation import Federation
from harness.scenario import log_message, require_condition, require_within, run_on_federation


def run_test(federation, is_control):
    federation.initialize_nodes({"a": (1, 8)}, 3, 'period = "3s"\ndeadline = "20s"\ngrace = "5s"')
    replica_ids = [*federation.national_ids, "a-replica-0"]
    federation.require_tokens(*replica_ids)
    federation.start_all_nodes()
    require_within(lambda: federation.find_events("national", r"round \d+: saved version 2"), 180, "version 2")
    revoked_token, valid_token = federation.add_reader("alice"), federation.add_reader("bob")
    second_operator = federation.add_operator("operator-2")
    log_message(federation.run_checked("reader", "revoke", second_operator, "alice"))
    if not is_control:
        log_message(federation.change_roster("--remove", "operator-2"))
        federation.wait_for_roster()

    def get_statuses(token):
        return {
            node_id: federation.get_read_status(node_id, token, "/v1/models/latest/weights") for node_id in replica_ids
        }

    require_condition(set(get_statuses(revoked_token).values()) == {401}, "the revoked token is refused at first")
    federation.stop_processes(*federation.national_ids)
    federation.delete_data(*federation.national_ids)
    for node_id in federation.national_ids:
        federation.run_checked("enrol", "install", federation.get_node_directory(node_id), federation.roster)
    federation.start_processes(*federation.national_ids)
    require_within(lambda: set(get_statuses(valid_token).values()) == {200}, 120, "the national group serves again")
    time.sleep(25)
    statuses = get_statuses(revoked_token)
    log_message(federation.run_checked("reader", "list", federation.directory))
    return set(statuses.values()) == {401}, f"25 s after the recovery, the revoked token gets {statuses}"


run_on_federation(Federation, run_test, 500)
