#!/usr/bin/env python3
"""O10: a transient read error at a start must not undo a revocation or stop the training.

Roster 2 revokes one of 9 sites. All servers then restart, and reads of each DATA/roster return EIO until the
server has replaced that file, or for 20 s. --control injects no error. Requires gcc.
"""

import stat

from loss_federation import Federation, build_toml, compile_read_error_library

from harness.scenario import log_message, require_within, run_scenario, wait_until

REVOKED_ID = "north-site-8"


def run_test(arguments, work_directory):
    schedule = 'period = "3s"\ndeadline = "20s"\ngrace = "5s"'
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 9)}, schedule=schedule))
    federation.site_groups = {"sites": federation.site_ids[:8], "revoked-site": [REVOKED_ID]}
    server_ids = federation.list_servers()
    federation.environments = dict.fromkeys(server_ids, compile_read_error_library(work_directory))
    federation.start_all_nodes()
    federation.require_version(1)
    roster = work_directory / "roster-2"
    signing_options = ("--root-key", federation.directory / "root.key", "--from", federation.roster, "-o", roster)
    federation.run_checked("roster", "sign", *signing_options, "--revoke", REVOKED_ID)
    log_message(federation.run_checked("roster", "publish", federation.directory, roster))
    number = federation.require_version(federation.get_latest_number() + 2)["version"]
    federation.kill_processes(*server_ids, "revoked-site")
    paths = {node_id: federation.get_data_directory(node_id) / "roster" for node_id in server_ids}

    def list_outdated_servers():
        return [node_id for node_id, path in paths.items() if roster.read_bytes() not in path.read_bytes()]

    require_within(lambda: not list_outdated_servers(), 1, "every server stores roster 2")
    for path in [] if arguments.control else paths.values():
        path.chmod(0o1600)
    federation.start_processes(*server_ids, "revoked-site")
    overwritten_ids = set()

    def record_overwrites():
        overwritten_ids.update(list_outdated_servers())
        return not any(path.stat().st_mode & stat.S_ISVTX for path in paths.values())

    wait_until(record_overwrites, 20, 0.005)
    for path in paths.values():
        path.chmod(0o600)
    federation.start_processes(*(node_id for node_id in server_ids if federation.processes[node_id].poll() is not None))
    version = federation.wait_for_version(number + 3, 60)
    log_message(f"servers that replaced roster 2 by roster 1: {sorted(overwritten_ids)}")
    log_message(federation.describe_status()[:1200])
    return (
        bool(version) and version["site_count"] == 8 and not list_outdated_servers(),
        (
            f"{len(overwritten_ids)} of {len(paths)} servers overwrote their roster; {list_outdated_servers()} still lack "
            f"roster 2; sites in the third next version: {version and version['site_count']}"
        ),
    )


run_scenario(run_test, 400)
