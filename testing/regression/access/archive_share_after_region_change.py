"""Two rosters each remove one of 7 regions, after 30 versions. Training continues.

Usage: PRODUCT [--control]. With --control, the two rosters change no region.
"""

import time

from federation import Federation
from harness.scenario import log_message, run_on_federation

REGION_IDS, VERSION_COUNT = "abcdefg", 30


def run_test(federation, is_control):
    def measure_shares():
        """Returns, for each region, the fraction of the versions whose key_sum it stores."""
        time.sleep(8)
        directories = [federation.get_data_directory(f"{region_id}-replica-0") / "payloads" for region_id in region_ids]
        shares = [
            round(sum(any(path.glob(f"{digest}-*")) for digest in digests) / len(digests), 2) for path in directories
        ]
        log_message(f"{len(region_ids)} regions: {shares}")
        return shares

    region_ids = list(REGION_IDS)
    federation.initialize_nodes(
        {region_id: (1, 8 if region_id == "a" else 1) for region_id in region_ids},
        schedule='period = "0s"\ndeadline = "20s"\ngrace = "5s"',
    )
    federation.start_all_nodes()
    federation.require_version(VERSION_COUNT)
    digests = [
        federation.fetch_version(number)["artifacts"]["key_sum"]["sha256"] for number in range(1, VERSION_COUNT + 1)
    ]
    measure_shares()
    for _ in range(2):
        if is_control:
            federation.change_roster()
        else:
            region_id = region_ids.pop()
            federation.change_roster("--remove-region", region_id)
            federation.kill_processes(f"{region_id}-replica-0")
        federation.wait_for_roster()
        shares = measure_shares()
    mean_share, expected_share = sum(shares) / len(shares), 2 / len(region_ids)
    return (
        mean_share <= 1.15 * expected_share,
        f"a region stores {mean_share:.2f} of the versions; 2/R is {expected_share:.2f}",
    )


run_on_federation(Federation, run_test, 600)
