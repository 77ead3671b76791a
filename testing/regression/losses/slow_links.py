#!/usr/bin/env python3
"""P8, B8: a healthy and connected federation must train over links with a long round trip.

One region of 8 sites, with the default schedule. The site's and the region's links each have a round trip of
1 s, without loss or a bandwidth limit. --control uses 0.7 s. Requires root, for a TUN device.
"""

import collections
import fcntl
import os
import select
import signal
import struct
import subprocess
import time
from multiprocessing import Process

from loss_federation import Federation, build_toml

from harness.scenario import CLEANUP, log_message, require_within, run_scenario

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
REPLICA_ID = "north-replica-0"


def reflect_packets(descriptor, rtt_ms):
    """Returns each IPv4 packet after half of `rtt_ms` with its addresses swapped, which keeps its checksums valid."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    queue = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4:
                queue.append(
                    (time.monotonic() + rtt_ms / 2000, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])
                )
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def add_link(federation, link_index, client_ids, server_id, rtt_ms):
    """Routes the API connections from `client_ids` to `server_id` over a link with a round trip of `rtt_ms`."""
    device = f"delay{link_index}"
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", f"10.9.{link_index}.1/24", "dev", device], check=True)
    subprocess.run(["ip", "link", "set", device, "up"], check=True)
    reflector = Process(target=reflect_packets, args=(descriptor, rtt_ms))
    reflector.start()
    CLEANUP.callback(reflector.kill)
    federation.set_dial_address(client_ids, server_id, f"10.9.{link_index}.2")


def run_test(arguments, work_directory):
    site_rtt_ms, region_rtt_ms = (700, 700) if arguments.control else arguments.rtt_ms
    federation = Federation(arguments.product, work_directory, build_toml({"north": (1, 8)}, schedule=""))
    add_link(federation, 0, federation.site_ids, REPLICA_ID, site_rtt_ms)
    add_link(federation, 1, [REPLICA_ID], "national-0", region_rtt_ms)
    federation.start_all_nodes()
    spec_events = require_within(lambda: federation.find_events("national-*", "spec has"), 240, "the first spec")
    log_message(spec_events[0][1])
    start_time = time.monotonic()
    version = federation.wait_for_version(1, arguments.timeout_s)
    duration_s = time.monotonic() - start_time
    log_message(federation.describe_status()[:1800])
    log_message("warnings of the sites:", federation.find_events("sites-*", "(unpaid|grant)")[-3:])
    return (
        bool(version),
        (
            f"round trips of {site_rtt_ms} and {region_rtt_ms} ms: {duration_s:.0f} s after the spec, "
            f"{len(federation.list_paying_sites(1))} of 8 sites have paid, and version 1 is served: {bool(version)}"
        ),
    )


def add_arguments(parser):
    parser.add_argument("--rtt-ms", type=int, nargs=2, default=[1000, 1000], metavar=("SITE", "REGION"))
    parser.add_argument("--timeout-s", type=int, default=45, help="the wait for a version; the deadline is 900 s")


run_scenario(run_test, 1400, add_arguments)
