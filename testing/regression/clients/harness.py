"""Shared code of the scripts in this directory. Exit status: 0 holds, 1 broken, 2 harness failure."""

import csv
import io
import json
import math
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from plan import state_plan

PRODUCT = Path(sys.argv[1]).resolve()
IS_CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_check(check):
    """Call check() in new network and mount namespaces and a temporary directory. It returns (holds, summary)."""
    if "NAREVA_CHECK_NAMESPACE" not in os.environ:
        os.environ["NAREVA_CHECK_NAMESPACE"] = "1"
        flags = "-nm" if os.geteuid() == 0 else "-rnm"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-B", *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.environ.setdefault("NAREVA_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4")
        with tempfile.TemporaryDirectory(prefix="nareva-check-") as directory:
            os.chdir(directory)
            holds, summary = check()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}"[:300])
        sys.exit(2)
    print(("HOLDS: " if holds else "BROKEN: ") + summary)
    sys.exit(0 if holds else 1)


def run_nareva(*arguments, check=True, stdout=subprocess.PIPE):
    result = subprocess.run(
        [PRODUCT / "bin/nareva", *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=stdout,
        stderr=subprocess.PIPE,
        text=True,
        timeout=400,
    )
    if check and result.returncode:
        raise RuntimeError(f"nareva {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def write_model(path, records, dimension=65536):
    """Write a built-in model with random weights, in the format of docs/reference/model.md."""
    generator = random.Random(1)
    weights = [-0.5] + [generator.gauss(0, 0.25) for _ in range(dimension - 1)]
    description = {
        "federation": "check",
        "privacy": "public",
        "records": {"encoding": 3, **records},
    }
    header = json.dumps(
        {
            "__metadata__": {"nareva.model": json.dumps(description)},
            "weights": {"dtype": "F32", "shape": [dimension], "data_offsets": [0, 4 * dimension]},
        }
    ).encode()
    Path(path).write_bytes(struct.pack("<Q", len(header)) + header + struct.pack(f"<{dimension}f", *weights))


def write_csv(path, rows, **options):
    with open(path, "w", newline="", encoding="utf-8") as file:
        csv.writer(file, **options).writerows(rows)


def parse_csv(text):
    return list(csv.DictReader(io.StringIO(text)))


def compute_probability(log_odds):
    return 1 / (1 + math.exp(-log_odds))


def wait_until(condition, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} within {timeout_s} s")
        time.sleep(0.3)


def find_read_url(directory, node_id="national-0"):
    config = Path(directory, "nodes", node_id, "node.toml").read_text()
    return "http://" + re.findall(r'listen\s*=\s*["\']([^"\']+)', config)[-1]


def get_latest_version(url):
    try:
        return json.load(OPENER.open(url + "/v1/models/latest", timeout=20))["version"]
    except OSError:
        return -1


@contextmanager
def run_federation(directory):
    """Run `nareva up`, and yield the URL of the read API of national-0."""
    with open("up.log", "a") as log:
        process = subprocess.Popen(
            [PRODUCT / "bin/nareva", "up", directory],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        yield find_read_url(directory)
    except Exception:
        print(Path("up.log").read_text()[-3000:])
        raise
    finally:
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        process.wait()
        time.sleep(1)


def write_federation(tables, site_tables, schedule='period = "0s"'):
    """Write federation.toml with one region, single replicas and the given TOML tables."""
    Path("federation.toml").write_text(
        state_plan(
            f'name = "check"\n{tables}\n[schedule]\n{schedule}\nsite_timeout = "60s"\n[national]\nreplicas = 1\n'
            f'[[regions]]\nid = "north"\nreplicas = 1\nsites = [{", ".join(site_tables)}]\n'
        )
    )
