"""`ledger --csv` and `privacy report` must not exit 0 if their output is lost on a full disk."""

import os
import subprocess
from pathlib import Path

from harness.commands import IS_CONTROL, get_latest_version, run_check, run_federation, run_nareva, write_federation
from harness.scenario import require_within


def check_full_disk():
    write_federation("record_count = 200\n[model]\ndimension = 4000\n[privacy]\nplanned_rounds = 2", ["{}"] * 8)
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= 2, 300, "no version 2")
    site = "federation/nodes/north-site-0"
    os.mkdir("output")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", "output"], check=True)
    results = {}
    try:
        Path("output/other").write_bytes(bytes(0 if IS_CONTROL else 65536))
        for arguments in (["ledger", site, "--csv"], ["privacy", "report", site]):
            file = Path("output", arguments[0])
            with open(file, "w") as output:
                status = run_nareva(*arguments, check=False, stdout=output).returncode
            results[arguments[0]] = (status, file.stat().st_size)
    finally:
        subprocess.run(["umount", "output"], check=True)
    return all(status or size for status, size in results.values()), f"(exit status, bytes written): {results}"


run_check(check_full_disk)
