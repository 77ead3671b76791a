"""An operator adds a reader and is removed. The reader is then revoked, and the operator is added again.

Usage: PRODUCT [--control]. --control revokes the reader before the operator's removal.
"""

from federation import Federation
from harness.scenario import log_message, require_condition, require_within, run_on_federation


def run_test(federation, is_control):
    def revoke_reader():
        log_message(federation.run_checked("reader", "list", federation.directory))
        result = federation.run_command("reader", "revoke", federation.directory, "alice")
        log_message(result.stdout + result.stderr)
        return result.returncode

    federation.initialize_nodes({"a": (1, 8)}, 1, "start_paused = true")
    federation.require_tokens("national-0")
    federation.start_processes(*federation.list_servers())
    require_within(lambda: "latest version 0" in federation.get_status_text(), 120, "version 0")
    second_operator = federation.add_operator("operator-2")
    token = federation.add_reader("alice", operator=second_operator)
    if is_control:
        exit_status = revoke_reader()
    federation.change_roster("--remove", "operator-2")
    federation.wait_for_roster()
    require_condition(federation.get_read_status("national-0", token) == 401, "the removal disables the reader")
    if not is_control:
        exit_status = revoke_reader()
    federation.change_roster("--add", second_operator / "operator-2.request")
    federation.wait_for_roster()
    status = federation.get_read_status("national-0", token)
    return (
        status == 401,
        f"reader revoke exited with {exit_status}; after the operator's return the token gets {status}",
    )


run_on_federation(Federation, run_test, 500)
