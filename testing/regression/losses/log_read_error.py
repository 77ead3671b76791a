#!/usr/bin/env python3
"""C15, C16, P6: a transient read error at a start must not delete a group's intact Raft log.

Three national replicas restart in mid-round, after 8 of 9 sites have a receipt. During that start, reads of
each replica's open log segment return EIO, as on shared storage. The error ends once the replica has logged
it or exited, and a replica that exits is started again. --control restarts them without the error. Requires gcc.
"""

import signal
import time

from loss_federation import Federation, build_toml, compile_read_error_library

from harness.scenario import log_message, require_within, run_scenario, wait_until

SLOW_SITE_ID = "north-site-8"


def run_test(arguments, work_directory):
    schedule = 'period = "0s"\ndeadline = "100s"\ngrace = "20s"\nsite_timeout = "90s"'
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 9)}, 3, schedule))
    federation.site_groups = {"sites-north": federation.site_ids[:8], "slow-site": [SLOW_SITE_ID]}
    federation.update_policy(SLOW_SITE_ID, training_duration="6s")
    environment = compile_read_error_library(work_directory)
    federation.environments = dict.fromkeys(federation.national_ids, environment)
    federation.start_all_nodes()
    version = federation.require_version(2)
    round_number = version["round"] + 1
    require_within(lambda: len(federation.list_paying_sites(round_number)) >= 8, 60, "8 paid releases")
    federation.send_signal(signal.SIGSTOP, "slow-site")
    time.sleep(3)
    log_message("site log:", federation.find_events("sites-north", rf"round {round_number}\b")[-3:])
    federation.kill_processes(*federation.national_ids)

    segments = {
        node_id: next(federation.get_data_directory(node_id).rglob("log_inprogress_*"))
        for node_id in federation.national_ids
    }
    contents = {node_id: path.read_bytes().rstrip(b"\0") for node_id, path in segments.items()}
    if not arguments.control:
        for path in segments.values():
            path.chmod(0o1600)
    federation.start_processes(*federation.national_ids)
    for node_id in [] if arguments.control else federation.national_ids:
        process = federation.processes[node_id]
        require_within(
            lambda: process.poll() is not None or "Input/output error" in federation.read_log(node_id),
            60,
            f"the read error of {node_id}",
            0.02,
        )
        try:
            segments[node_id].chmod(0o600)
        except FileNotFoundError:
            pass
    federation.send_signal(signal.SIGCONT, "slow-site")

    def find_later_version():
        for node_id in federation.national_ids:
            if federation.processes[node_id].poll() is not None:
                federation.start_processes(node_id)
        latest = federation.fetch_version(timeout_s=3)
        return latest if latest and latest["round"] >= round_number else None

    later = wait_until(find_later_version, 100)
    deleted_ids = [
        node_id
        for node_id, path in segments.items()
        if not any(file.read_bytes().startswith(contents[node_id][:4096]) for file in path.parent.glob("log_*"))
    ]
    log_message(federation.describe_status()[:1500])
    is_saved = bool(later) and later["round"] == round_number
    return (
        is_saved and not deleted_ids,
        (
            f"replicas that deleted their log: {deleted_ids}; round {round_number} was paid by "
            f"{len(federation.list_paying_sites(round_number))} sites, and saved: {is_saved}; "
            f"the next version is of round {later and later['round']}"
        ),
    )


run_scenario(run_test, 400)
