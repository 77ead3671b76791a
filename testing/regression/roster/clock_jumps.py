#!/usr/bin/env python3
"""Certificates renew themselves: rounds continue after years, and with clocks that differ by 80 days.

libfaketime moves each process's wall clock, and no operator acts. --control moves no clock.
"""

import os
import subprocess
import time
from pathlib import Path

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation

SITE_ID = "north-site-8"


def check_clocks(federation: Federation, is_control: bool) -> tuple[bool, str]:
    paths = subprocess.run(["dpkg", "-L", "libfaketime"], capture_output=True, text=True).stdout.split()
    libraries = [path for path in paths if path.endswith("libfaketimeMT.so.1")]
    require_condition(libraries, "the package libfaketime is not installed")
    federation.initialize_nodes(build_toml(regions=(("north", 3, 9),)))
    shared_clock, site_clock = federation.work_directory / "clock", federation.work_directory / "site-clock"

    def set_offset(file: Path, day_count: int) -> None:
        file.with_suffix(".new").write_text(f"{0 if is_control else day_count:+}d\n")
        file.with_suffix(".new").replace(file)

    def restart_site(day_count: int) -> None:
        federation.stop_processes(SITE_ID)
        set_offset(site_clock, day_count)
        federation.start_process(SITE_ID)

    set_offset(shared_clock, 0)
    set_offset(site_clock, 0)
    os.environ |= {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(shared_clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    federation.environments[SITE_ID] = {"FAKETIME_TIMESTAMP_FILE": str(site_clock)}
    federation.start_nodes(separate_site_ids=[SITE_ID])
    require_condition(federation.wait_for_versions(timeout_s=180, site_count=9), "no version before the jump")
    set_offset(shared_clock, 1100)
    for day_count in (1100, 1020, 1180):
        restart_site(day_count)
        if not federation.wait_for_versions(3, site_count=9):
            return False, f"no version with 9 sites at day 1100, with one site's clock at day {day_count}"
    restart_site(0)
    time.sleep(20)
    if not federation.wait_for_versions(3, site_count=9 if is_control else 8):
        return False, "a site whose clock is 1100 days behind took part, or stopped the rounds"
    if not is_control and "correct the clock" not in federation.read_log(SITE_ID):
        return False, "the log of the refused site does not name the clock"
    set_offset(site_clock, 1100)
    return federation.wait_for_versions(site_count=9), "the site returns without a restart once its clock is corrected"


run_on_federation(Federation, check_clocks)
