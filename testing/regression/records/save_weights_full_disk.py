"""A failed nareva.save_weights must leave the previous file intact. Needs NumPy and safetensors."""

import os
import subprocess
import sys
from pathlib import Path

from harness.commands import IS_CONTROL, PRODUCT, run_check


def check_full_disk():
    sys.path.insert(0, str(PRODUCT / "clients/python/src"))
    import nareva
    import numpy
    import safetensors.numpy

    os.mkdir("output")
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={'4m' if IS_CONTROL else '128k'}", "tmpfs", "output"],
        check=True,
    )
    try:
        nareva.save_weights({"w": numpy.ones(1000, "f4")}, "output/model.safetensors")
        failure = None
        try:
            nareva.save_weights({"w": numpy.ones(100000, "f4")}, "output/model.safetensors")
        except OSError as error:
            failure = error.strerror
        try:
            safetensors.numpy.load(Path("output/model.safetensors").read_bytes())
        except safetensors.SafetensorError as error:
            return False, f"error: {failure}; the file is neither model: {error}"
        return True, f"error: {failure}; the file is valid"
    finally:
        subprocess.run(["umount", "output"], check=True)


run_check(check_full_disk)
