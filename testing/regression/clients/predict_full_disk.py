"""`model predict > risks.csv` must not exit 0 if the disk fills and risks.csv is truncated."""

import os
import subprocess
from pathlib import Path

from harness.commands import IS_CONTROL, run_check, run_nareva, write_csv, write_model

ROW_COUNT = 20000


def check_full_disk():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["age"]})
    write_csv(
        "today.csv",
        [["mrn", "age"], *([100000 + index, 20 + index % 70] for index in range(ROW_COUNT))],
    )
    os.mkdir("output")
    size = "4m" if IS_CONTROL else "128k"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", "output"], check=True)
    try:
        with open("output/risks.csv", "w") as output:
            result = run_nareva(
                "model",
                "predict",
                "model.safetensors",
                "today.csv",
                "--id",
                "mrn",
                check=False,
                stdout=output,
            )
        lines = Path("output/risks.csv").read_text().splitlines()
    finally:
        subprocess.run(["umount", "output"], check=True)
    holds = (result.returncode == 0) == (len(lines) - 1 == ROW_COUNT)
    return holds, (
        f"exit status {result.returncode}, {len(lines) - 1} of {ROW_COUNT} rows, last line {lines[-1]!r}, "
        f"error on stderr: {'nareva:' in result.stderr}"
    )


run_check(check_full_disk)
