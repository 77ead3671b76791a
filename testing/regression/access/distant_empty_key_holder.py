"""One key holder has a round trip of 200 ms to the national replica, and no checkpoint.

Usage: PRODUCT --case first-start|emptied [--control]. --control shortens that round trip to 20 ms. Requires root.
first-start: the delay applies from the federation's first start, and no disk is lost.
emptied: the holder gets its checkpoint without the delay, and is then delayed, emptied and restarted.
"""

import collections
import fcntl
import os
import re
import select
import signal
import struct
import subprocess
import time
from multiprocessing import Process, Value

from federation import Federation
from harness.scenario import CLEANUP, log_message, require_within, run_scenario, send_request, wait_until

HOLDER_ID, METRICS_PORT, JOIN_TIMEOUT_S = "keyholder-6", 9100, 60


def reflect_packets(descriptor, rtt_ms):
    """Returns each IPv4 packet after half of `rtt_ms.value` with its addresses swapped, which keeps its checksums valid."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    queue = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4:
                reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                queue.append((time.monotonic() + rtt_ms.value / 2000, reflected))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def add_link_delay(federation, rtt_ms):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"delay0", 0x1001))  # TUNSETIFF; IFF_TUN | IFF_NO_PI
    subprocess.run("ip address add 10.9.0.1/24 dev delay0 && ip link set delay0 up", shell=True, check=True)
    reflector = Process(target=reflect_packets, args=(descriptor, rtt_ms))
    reflector.start()
    CLEANUP.callback(reflector.kill)
    port = federation.read_config(HOLDER_ID).split("api_listen = '127.0.0.1:")[1].split("'")[0]
    (federation.get_node_directory(HOLDER_ID) / "node.toml").write_text(
        federation.read_config(HOLDER_ID).replace("api_listen = '127.0.0.1", "api_listen = '0.0.0.0")
    )
    with open(federation.get_node_directory("national-0") / "node.toml", "a") as file:
        file.write(f"dial.api.{HOLDER_ID} = '10.9.0.2:{port}'\n")


def run_test(arguments, work_directory):
    def has_checkpoint():
        match = re.search(rf"(?m)^{HOLDER_ID} +(\w+)", federation.get_status_text())
        return match and match[1] not in ("empty", "down", "unreachable", "unknown")

    federation = Federation(arguments.product, work_directory)
    final_rtt_ms = 20 if arguments.control else 200
    rtt_ms = Value("d", final_rtt_ms if arguments.case == "first-start" else 0)
    federation.initialize_nodes({"a": (1, 8)}, schedule='period = "3s"\ndeadline = "20s"\ngrace = "5s"')
    add_link_delay(federation, rtt_ms)
    federation.start_processes(*(node_id for node_id in federation.list_servers() if node_id != HOLDER_ID), "sites")
    federation.start_process(HOLDER_ID, options=("--metrics", METRICS_PORT))
    federation.require_version(2)
    if arguments.case == "emptied":
        require_within(has_checkpoint, 60, f"{HOLDER_ID} has a checkpoint without the delay")
        federation.kill_processes(HOLDER_ID)
        rtt_ms.value = final_rtt_ms
        federation.delete_data(HOLDER_ID)
        federation.start_process(HOLDER_ID, options=("--metrics", METRICS_PORT))
    start_time = time.monotonic()
    has_joined = bool(wait_until(has_checkpoint, JOIN_TIMEOUT_S, 3))
    join_duration_s = time.monotonic() - start_time
    log_message(
        f"/readyz of {HOLDER_ID}: {send_request(METRICS_PORT, '/readyz')[0]}", federation.get_status_text()[:400]
    )
    federation.kill_processes("keyholder-0", "keyholder-1")
    time.sleep(2)
    first_number = max(int(event[2]) for event in federation.find_events("national", r"round \d+: saved version (\d+)"))
    has_progress = bool(federation.wait_for_version(first_number + 2, 20))
    log_message(federation.get_status_text()[:1200])
    return (
        has_joined and has_progress,
        (
            f"joined: {has_joined} after {join_duration_s:.0f} s; with 5 of 7 key holders running, "
            f"new versions: {has_progress}, status of latest: {federation.fetch_path('latest')[0]}"
        ),
    )


run_scenario(
    run_test, 500, lambda parser: parser.add_argument("--case", choices=("first-start", "emptied"), required=True)
)
