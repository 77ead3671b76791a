"""O12: audits with a published roster that renews the national keys, before the round in progress ends.

The control audits after that roster has taken effect.
"""

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario, wait_until


def run_test(arguments, work_directory):
    federation = Federation(
        arguments.product,
        work_directory,
        build_toml(national_replicas=1, deadline="400s", schedule="start_paused = true"),
    )
    for site_id in federation.list_nodes("*-site-*"):
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('\ntraining_duration = "60s"\n')
    node_directory = federation.get_node_directory("national-0")
    roster_path = work_directory / "roster-2"
    federation.start_all_nodes()
    federation.run_checked("enrol", "rekey", node_directory)
    federation.run_checked(
        "roster",
        "sign",
        "--root-key",
        federation.directory / "root.key",
        "--from",
        federation.directory / "roster",
        "-o",
        roster_path,
        "--replace",
        next(node_directory.glob("keys-*/*.request")),
    )
    federation.require_version(0)
    federation.run_checked("resume", federation.directory)
    require_condition(
        wait_until(lambda: "round 1: spec has" in federation.read_log("national-0"), 180),
        "round 1 has no spec",
    )
    log_message(federation.run_checked("roster", "publish", federation.directory, roster_path))
    if arguments.control:
        require_condition(
            wait_until(lambda: federation.get_status()["roster_version"] == 2, 240, 5),
            "roster 2 did not take effect",
        )
        federation.require_version(1)
    result = federation.run_command(
        "audit",
        "--roster",
        roster_path,
        "--root-key",
        federation.root_public_key,
        "--url",
        federation.get_url("national-0"),
        "--state",
        work_directory / "state.json",
    )
    return result.returncode != 3, f"audit of an honest history: {describe_result(result)}"


run_scenario(run_test)
