#!/usr/bin/env python3
"""One flipped bit in cache/responses/ is served as the description of the latest version."""

import json
import time

from reproduction import get_latest_version, require_condition, run_reproduction

from harness.scenario import send_request


def test_reads(cluster, is_control):
    node = cluster.groups["national"][0]
    require_condition("version 1", lambda: get_latest_version(node)["version"] == 1, 300)
    for path in [] if is_control else (node.data / "cache" / "responses").glob("*"):
        with open(path, "r+b") as file:
            content = file.read()
            file.seek(0)
            file.write(content.replace(b'{"version":1,', b'{"version":0,'))
    time.sleep(15)  # Longer than the 10 s for which a hash check of cache/files/ is valid.
    responses = {selector: send_request(node.http_port, f"/v1/models/{selector}") for selector in ("latest", "1")}
    numbers = {
        selector: json.loads(body)["version"] for selector, (status, body, _) in responses.items() if status == 200
    }
    return set(numbers.values()) <= {
        1
    }, f"after version 1 was served, the responses with status 200 state the versions {numbers}"


run_reproduction(test_reads, region_count=1, regional_count=1, period_s=1200)
