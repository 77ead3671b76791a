"""O9: backs up a running replica after one bit of a closed log segment has changed, and restores the group."""

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until

NODE_ID = "national-0"


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, build_toml(national_replicas=1))
    node_directory = federation.get_node_directory(NODE_ID)
    federation.start_all_nodes()
    federation.require_version(2)
    # A new term closes the open segment.
    federation.stop_processes(NODE_ID)
    federation.start_processes(NODE_ID)
    federation.require_version(2)
    if not arguments.control:
        with open(next(federation.get_data_directory(NODE_ID).glob("raft/*/current/log_0-*")), "r+b") as segment:
            content = segment.read()
            offset = len(content) // 2
            segment.seek(offset)
            segment.write(bytes([content[offset] ^ 1]))
    federation.require_version(federation.get_latest_number() + 1)
    result = federation.run_command("backup", node_directory, work_directory / "backup", "--verify")
    log_message(describe_result(result))
    if result.returncode != 0:
        return not arguments.control, "backup reports a failure"

    federation.stop_processes(NODE_ID)
    federation.delete_data(NODE_ID)
    log_message(describe_result(federation.run_command("restore", node_directory, work_directory / "backup")))
    federation.start_processes(NODE_ID)
    process = federation.processes[NODE_ID]
    require_condition(
        wait_until(lambda: process.poll() is not None or federation.get_latest_number() >= 2, 120),
        f"{NODE_ID} neither exited nor served a version",
    )
    if process.poll() is None:
        return True, "the restored replica serves its versions"
    return False, (
        f"backup --verify exited with 0, but the restored replica exits with {process.returncode}: "
        + federation.read_log(NODE_ID).splitlines()[-1][-200:]
    )


run_scenario(run_test)
