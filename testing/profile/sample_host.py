#!/usr/bin/env python3
"""Prints this machine's CPU, disk and network counters as JSON Lines until it is stopped."""

import argparse
import json
import os
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 0.1


def read_cpu_seconds() -> dict[str, float]:
    """Returns the cumulative busy and steal time, divided by the number of cores."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    user, nice, system, _, _, interrupts, soft_interrupts, steal = ticks
    scale = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    busy = user + nice + system + interrupts + soft_interrupts
    return {"busy_s": busy / scale, "steal_s": steal / scale}


def read_stall_seconds(resource: str) -> float:
    """Returns the cumulative time during which at least one task waited for `resource`."""
    first_line = Path("/proc/pressure", resource).read_text().splitlines()[0]
    return int(first_line.rpartition("total=")[2]) / 1e6


def read_network_bytes(interface: str) -> dict[str, float]:
    statistics = Path("/sys/class/net", interface, "statistics")
    return {
        "received_bytes": int((statistics / "rx_bytes").read_text()),
        "sent_bytes": int((statistics / "tx_bytes").read_text()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", help="groups machines in the table, such as region")
    parser.add_argument("interface", help="the network interface of the nodes, such as eth0")
    arguments = parser.parse_args()
    while True:
        sample = {
            "role": arguments.role,
            "time_s": time.time(),
            **read_cpu_seconds(),
            "cpu_stall_s": read_stall_seconds("cpu"),
            "disk_stall_s": read_stall_seconds("io"),
            **read_network_bytes(arguments.interface),
        }
        sys.stdout.write(json.dumps(sample) + "\n")
        sys.stdout.flush()
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
