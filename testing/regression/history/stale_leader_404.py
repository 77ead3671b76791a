#!/usr/bin/env python3
"""A regional follower answers 404 for a saved version's files while a former national leader is cut off from its peers."""

import json
import time

from reproduction import get_latest_version, require_condition, run_reproduction

from harness.scenario import send_request


def test_reads(cluster, is_control):
    national = cluster.groups["national"]
    require_condition("version 2", lambda: get_latest_version(national[0])["version"] >= 2, 300)
    old_leader, regional_leader = cluster.find_leader("national", 30), cluster.find_leader("a", 30)
    peer = next(node for node in national if node is not old_leader)
    followers = [node for node in cluster.groups["a"] if node is not regional_leader]
    for node in followers:  # This read makes the follower discover the national leader.
        require_condition("version 1", lambda: send_request(node.http_port, "/v1/models/1/aggregate")[0] == 200)
    if not is_control:
        cluster.set_partition(
            "leader",
            "drop",
            lambda client, server: (
                old_leader.name in (client, server) and client.startswith("national") and server.startswith("national")
            ),
        )
    require_condition("national majority", lambda: get_latest_version(peer)["version"] >= 2)
    number = get_latest_version(peer)["version"] + 2
    require_condition(f"version {number + 2}", lambda: get_latest_version(peer)["version"] >= number + 2)
    wrong_count = total_count = 0
    for attempt in range(10):
        for node in [peer, regional_leader] + followers:
            responses = {
                name: send_request(node.http_port, f"/v1/models/{number}{name}", 30)[:2]
                for name in ("", "/weights", "/aggregate")
            }
            lacks_contributions = responses[""][0] == 200 and "contributions" not in json.loads(responses[""][1])
            wrong_count += lacks_contributions + sum(status == 404 for status, _ in responses.values())
            total_count += len(responses)
            if attempt in (0, 9):
                print(
                    f"{cluster.get_time():.0f} s {node.name} version {number}: lacks_contributions={lacks_contributions}",
                    {name: body[:70] if status == 404 else status for name, (status, body) in responses.items()},
                    flush=True,
                )
        time.sleep(2)
    status = send_request(followers[0].http_port, "/v1/models/latest/aggregate", 30)[0]
    print(f"{followers[0].name} latest/aggregate: {status}")
    return (
        not wrong_count,
        f"{wrong_count} of {total_count} reads of served version {number} gave 404 or no contributions",
    )


run_reproduction(test_reads, region_count=1, period_s=4)
