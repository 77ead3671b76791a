"""O12: audits after a national restore whose backup predates a roster under which a version was republished.

The control omits the republish.
"""

import json
import time

from federation import Federation, build_toml, describe_result
from harness.plan import state_plan
from harness.scenario import log_message, require_condition, run_scenario, wait_until

REGIONAL_VERSION_LIMIT = 64


def publish_roster(federation, previous_path, version):
    path = federation.work_directory / f"roster-{version}"
    settings = federation.work_directory / f"settings-{version}.toml"
    settings.write_text(
        state_plan(build_toml(national_replicas=1, dimension=1024, period="0s", deadline=f"{60 + version}s"))
    )
    federation.run_checked(
        "roster",
        "sign",
        "--root-key",
        federation.directory / "root.key",
        "--from",
        previous_path,
        "--settings",
        settings,
        "-o",
        path,
    )
    federation.run_checked("roster", "publish", federation.directory, path)
    require_condition(
        wait_until(lambda: federation.get_status()["roster_version"] == version, 60),
        f"roster {version} did not take effect",
    )
    return path


def run_test(arguments, work_directory):
    federation = Federation(
        arguments.product,
        work_directory,
        build_toml(national_replicas=1, dimension=1024, period="0s"),
    )
    for site_id in federation.list_nodes("*-site-*"):
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('\ntraining_duration = "200ms"\n')
    node_directory = federation.get_node_directory("national-0")
    federation.start_all_nodes()
    federation.require_version(2)
    log_message(federation.run_checked("backup", node_directory, work_directory / "backup"))
    roster_path = publish_roster(federation, federation.directory / "roster", 2)
    if not arguments.control:
        log_message(federation.run_checked("model", "republish", federation.directory, "1"))
    publish_roster(federation, roster_path, 3)
    federation.require_version(federation.get_latest_number() + REGIONAL_VERSION_LIMIT + 4, 600)
    version = federation.pause_training()
    time.sleep(5)
    require_condition(federation.run_audit("before.json").returncode == 0, "the audit failed before the restore")

    federation.stop_processes("national-0")
    federation.delete_data("national-0")
    federation.run_checked("restore", node_directory, work_directory / "backup")
    federation.start_processes("national-0")
    federation.require_version(version)
    log_message(f"lost_versions: {json.loads(federation.fetch_path('latest')[1]).get('lost_versions')}")
    result = federation.run_audit("after.json")
    return result.returncode == 0, f"audit after the restore: {describe_result(result)}"


run_scenario(run_test, 1200)
