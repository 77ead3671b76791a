"""A JVM warning must not enter a command's standard output.

A site and each command run as PID 1 of separate PID namespaces, like containers that share /tmp. The JVM's directory of
performance counters is a tmpfs in the script's own mount namespace. In the control, the commands get no PID namespace.
"""

import os
import pwd
import signal
import subprocess
from pathlib import Path

from harness.commands import IS_CONTROL, PRODUCT, run_check, run_nareva, write_csv, write_federation, write_model
from harness.scenario import require_within

CONTAINER_PREFIX = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
SITE = "federation/nodes/north-site-0"


def check_standard_output():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["age"]})
    write_csv("today.csv", [["mrn", "age"], [1, 50]])
    write_federation("record_count = 200\n[model]\ndimension = 4000", ["{}"] * 8)
    run_nareva("init", "federation.toml", "federation")
    directory = Path("/tmp", "hsperfdata_" + pwd.getpwuid(os.geteuid()).pw_name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=755", "tmpfs", directory], check=True)
    site = subprocess.Popen(
        [*CONTAINER_PREFIX, PRODUCT / "bin/nareva", "site", SITE],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        require_within(lambda: run_nareva("ledger", SITE, check=False).returncode == 0, 120, "no ledger")
        outputs = [
            subprocess.run(
                [*([] if IS_CONTROL else CONTAINER_PREFIX), PRODUCT / "bin/nareva", *arguments],
                capture_output=True,
                text=True,
                check=True,
                timeout=120,
            ).stdout
            for arguments in (
                ["ledger", SITE, "--csv"],
                ["ledger", SITE, "--json"],
                ["privacy", "report", SITE],
                ["model", "predict", "model.safetensors", "today.csv"],
            )
        ]
    finally:
        os.killpg(site.pid, signal.SIGKILL)
        site.wait()
    warning_count = sum("[warning]" in output for output in outputs)
    return warning_count == 0, (
        f"{warning_count} of {len(outputs)} outputs hold a JVM warning; "
        f"line 1 of ledger --csv: {outputs[0].splitlines()[0][:130]}"
    )


run_check(check_standard_output)
