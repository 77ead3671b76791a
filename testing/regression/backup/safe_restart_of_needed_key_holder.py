"""O14: restarts a key holder that status marks as safe, although the round's spec has only 5 keys.

keyholder-6 is down, and keyholder-5 is paused while the round opens. The control omits that pause.
"""

import os
import signal
import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_scenario, wait_until


def find_round_result(federation, round_number):
    results = federation.get_status()["groups"][0]["recent_rounds"]
    return next((result for result in results if result["round"] == round_number), None)


def run_test(arguments, work_directory):
    federation = Federation(
        arguments.product,
        work_directory,
        build_toml(national_replicas=1, period="0s", deadline="300s"),
    )
    for site_id in federation.list_nodes("*-site-*"):
        with open(federation.get_node_directory(site_id) / "policy.toml", "a") as policy:
            policy.write('\ntraining_duration = "30s"\n')
    federation.start_all_nodes()
    require_condition(
        wait_until(lambda: "round 1: opened" in federation.read_log("national-0"), 180),
        "round 1 did not open",
    )
    federation.pause_training()
    round_number = federation.get_status()["groups"][0]["round"] + 1
    federation.stop_processes("keyholder-6")
    slow_pid = federation.processes["keyholder-5"].pid
    if not arguments.control:
        os.kill(slow_pid, signal.SIGSTOP)
    resume = federation.start_command("resume", "resume", federation.directory)
    has_spec = wait_until(lambda: f"round {round_number}: spec has" in federation.read_log("national-0"), 60, 0.02)
    os.kill(slow_pid, signal.SIGCONT)
    require_condition(has_spec and resume.wait(60) == 0, f"round {round_number} has no spec")
    time.sleep(2)

    holders = federation.get_status()["key_holders"]
    log_message([(each["id"], each["state"], each["round"], each["safe_to_restart"]) for each in holders])
    if not holders[0]["safe_to_restart"]:
        return True, "status does not mark keyholder-0 as safe"
    federation.stop_processes("keyholder-0")
    federation.start_processes("keyholder-0")
    require_condition(
        wait_until(lambda: find_round_result(federation, round_number), 120, 2),
        f"round {round_number} did not end",
    )
    refusal = find_round_result(federation, round_number).get("refusal")
    return (
        not refusal,
        f"keyholder-0 was marked as safe and restarted; round {round_number} has refusal {refusal}",
    )


run_scenario(run_test)
