"""One stored file of one national replica fails with EIO; both peers have intact copies.

Usage: unreadable_file.py PRODUCT [--control]. The control flips a byte instead. Requires gcc.
"""

import hashlib
import subprocess
import time
from pathlib import Path

from cluster import build_toml, print_log, run_scenario


def run_test(cluster, is_control):
    library = cluster.work_directory / "bad_sector.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("bad_sector.c")],
        check=True,
    )
    cluster.create_federation(build_toml())
    cluster.environments = {node_id: {"LD_PRELOAD": str(library)} for node_id in cluster.nationals}
    cluster.start_all_nodes()
    cluster.require_version(8)
    latest = cluster.pause_training()
    leader = cluster.find_leader()
    content = cluster.send_request(leader, "2/packed_aggregate")[1]
    path = cluster.get_data_directory(leader) / "payloads" / f"{hashlib.sha256(content).hexdigest()}-{len(content)}"
    if is_control:
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    else:
        path.chmod(0o1600)
    deadline = time.monotonic() + 120
    while True:
        replies = {number: cluster.send_request(leader, f"{number}/weights") for number in range(latest + 1)}
        failed = [number for number, reply in replies.items() if reply[0] != 200]
        if not failed or time.monotonic() > deadline:
            break
        time.sleep(5)
    print_log([replies[number] for number in failed[:1]])
    region_status = cluster.send_request(cluster.regionals[0], "3/weights", 60)[0]
    status = cluster.run_command("status", cluster.operator)
    print_log(status.stdout)
    scrub_failure_count = cluster.read_log(leader).count("scrub failed")
    return not failed, (
        f"unreadable weights at {leader}: {failed} of 0..{latest}; version 3 through the region: "
        f"{region_status}; ready: {cluster.is_ready(leader)}; aborted scrub passes: {scrub_failure_count}"
    )


run_scenario(run_test)
