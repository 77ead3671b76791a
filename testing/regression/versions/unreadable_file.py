"""One stored file of one national replica fails with EIO; both peers have intact copies.

Usage: unreadable_file.py PRODUCT [--control]. The control flips a byte instead. Requires gcc.
"""

import hashlib
import subprocess
import time
from pathlib import Path

from federation import Federation, build_toml
from harness.scenario import log_message, run_on_federation


def run_test(federation, is_control):
    library = federation.work_directory / "bad_sector.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("bad_sector.c")],
        check=True,
    )
    federation.create_federation(build_toml())
    federation.environments = {node_id: {"LD_PRELOAD": str(library)} for node_id in federation.national_ids}
    federation.start_all_nodes()
    federation.require_version(8)
    latest = federation.pause_training()
    leader = federation.find_leader()
    content = federation.send_request(leader, "2/packed_aggregate")[1]
    path = federation.get_data_directory(leader) / "payloads" / f"{hashlib.sha256(content).hexdigest()}-{len(content)}"
    if is_control:
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    else:
        path.chmod(0o1600)
    deadline = time.monotonic() + 120
    while True:
        replies = {number: federation.send_request(leader, f"{number}/weights") for number in range(latest + 1)}
        failed = [number for number, reply in replies.items() if reply[0] != 200]
        if not failed or time.monotonic() > deadline:
            break
        time.sleep(5)
    log_message([replies[number] for number in failed[:1]])
    region_status = federation.send_request(federation.regional_ids[0], "3/weights", 60)[0]
    status = federation.run_command("status", federation.operator)
    log_message(status.stdout)
    scrub_failure_count = federation.read_log(leader).count("scrub failed")
    return not failed, (
        f"unreadable weights at {leader}: {failed} of 0..{latest}; version 3 through the region: "
        f"{region_status}; ready: {federation.is_ready(leader)}; aborted scrub passes: {scrub_failure_count}"
    )


run_on_federation(Federation, run_test, 900)
