#!/usr/bin/env python3
"""A site whose packets are dropped for 2 s is left out of the round. REGIONAL_COUNT sets the region's replicas."""

import os
import re
import subprocess
import sys

sys.dont_write_bytecode = True
from reproduction import get_latest_version, require_condition, run_reproduction

OUTAGE_MS, TRIAL_COUNT = (
    int(os.environ.get("OUTAGE_MS", "1990")),
    int(os.environ.get("TRIAL_COUNT", "4")),
)


def test_outages(cluster, is_control):
    site, national = cluster.nodes["a-sites-1"], cluster.groups["national"][0]
    site.stop()
    policy = site.directories[0] / "policy.toml"  # This site still trains when the other 9 have delivered.
    policy.write_text(re.sub("training_duration = .*", 'training_duration = "10s"', policy.read_text()))
    site.start()
    # The kernel ends the outage, by the timeout of the set's element.
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input="""table inet outage {
  set marks { type mark; flags timeout; }
  chain drop_packets { type filter hook input priority 0; ct mark @marks drop; }
}
""",
    )
    require_condition("version with 10 sites", lambda: get_latest_version(national)["site_count"] == 10, 300)
    lost_count = 0
    for _ in range(TRIAL_COUNT):
        round_number = get_latest_version(national)["round"] + 1
        require_condition(
            "ninth acceptance",
            lambda: any(
                re.search(rf"round {round_number}: accepted \S+ \(9 so far", node.log.read_text())
                for node in cluster.groups["a"]
            ),
            60,
            0.05,
        )
        if not is_control:
            subprocess.run(
                [
                    "nft",
                    f"add element inet outage marks {{ {site.group_id} timeout {OUTAGE_MS}ms }}",
                ],
                check=True,
            )
        require_condition("version", lambda: get_latest_version(national)["round"] >= round_number, 60)
        site_count = get_latest_version(national)["site_count"]
        lost_count += site_count < 10
        print(f"round {round_number}: {site_count} sites", flush=True)
    return (
        not lost_count,
        f"the site was left out of {lost_count} of {TRIAL_COUNT} rounds; outage_ms={0 if is_control else OUTAGE_MS}",
    )


run_reproduction(
    test_outages,
    region_count=1,
    national_count=1,
    regional_count=int(os.environ.get("REGIONAL_COUNT", "1")),
    site_process_sizes=(1, 9),
)
