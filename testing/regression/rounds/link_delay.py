"""Adds latency to a link with a TUN device in the current network namespace."""

import collections
import fcntl
import os
import select
import signal
import struct
import time
from multiprocessing import Process

from cluster import run_shell
from harness.scenario import CLEANUP


def reflect_packets(descriptor, delay_s):
    """Returns each IPv4 packet after `delay_s` with its addresses swapped, which keeps its checksums valid."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    queue = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4:
                queue.append(
                    (
                        time.monotonic() + delay_s,
                        packet[:12] + packet[16:20] + packet[12:16] + packet[20:],
                    )
                )
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def add_link_delay(client, servers, rtt_ms):
    """Delays the API connections from `client` to `servers`. Call it once, before the nodes start."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"delay0", 0x1001))  # TUNSETIFF; IFF_TUN | IFF_NO_PI
    run_shell("ip address add 10.9.0.1/24 dev delay0; ip link set delay0 up")
    reflector = Process(target=reflect_packets, args=(descriptor, rtt_ms / 2000))
    reflector.start()
    CLEANUP.callback(reflector.kill)
    for node in servers:
        config = node.directories[0] / "node.toml"
        config.write_text(config.read_text().replace("api_listen = '127.0.0.1", "api_listen = '0.0.0.0"))
        with open(client.directories[0] / "node.toml", "a") as file:
            file.write(f"dial.api.{node.name} = '10.9.0.2:{node.ports['api']}'\n")
