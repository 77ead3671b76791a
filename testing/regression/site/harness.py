"""Runs a small federation as separate processes, in private network and mount namespaces."""

import array
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

from plan import state_plan

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NAMESPACE_VARIABLE = "NAREVA_TEST_NAMESPACE"
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
MASK_64 = (1 << 64) - 1
started_processes = []


class HarnessError(Exception):
    """A precondition of the scenario failed."""


def wait_until(condition, timeout_s, interval_s=0.25):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval_s)
    return False


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def combine_hash(prefix, text):
    """Returns the product's feature hash of `text` under `prefix`."""
    for value in [len(text), *map(ord, text)]:
        bits = (prefix + (value + 1) * 0x9E3779B97F4A7C15) & MASK_64
        bits = ((bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9) & MASK_64
        bits = ((bits ^ (bits >> 27)) * 0x94D049BB133111EB) & MASK_64
        prefix = bits ^ (bits >> 31)
    return prefix


def compute_feature_index(column, category, dimension):
    """Returns the index of a category in a histogram round. Both names must be in lower case."""
    return 1 + (combine_hash(combine_hash(0, column), category) * (dimension - 1) >> 64) * 3 // 8


class Federation:
    def __init__(self, product, work_directory, toml):
        self.product = product
        self.work_directory = work_directory
        self.directory = work_directory / "federation"
        self.roster = self.directory / "roster"
        self.roster_version = 1
        self.processes = {}
        (work_directory / "federation.toml").write_text(state_plan(toml))
        self.run_checked("init", work_directory / "federation.toml", self.directory)
        config = (self.get_node("national-0") / "node.toml").read_text()
        self.url = "http://" + re.findall(r"listen\s*=\s*[\"']([^\"']+)", config)[-1]
        self.root_key = re.search("[0-9a-f]{64}", config)[0]

    def get_node(self, node_id):
        return self.directory / "nodes" / node_id

    def list_nodes(self, pattern):
        return sorted(path.name for path in (self.directory / "nodes").glob(pattern))

    def run_command(self, *arguments):
        return subprocess.run(
            [self.product / "bin/nareva", *map(str, arguments)],
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            timeout=180,
        )

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        require(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_process(self, *node_ids, prefix=()):
        """Starts one process for `node_ids`, and registers it under the first id."""
        name = node_ids[0]
        role = "site" if "-site-" in name else "keyholder" if "keyholder" in name else "aggregator"
        options = ["--shared-cores"] if role == "site" and len(node_ids) > 1 else []
        with open(self.work_directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [*prefix, self.product / "bin/nareva", role, *map(self.get_node, node_ids), *options],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        started_processes.append(self.processes[name])

    def start_servers(self):
        for node_id in self.list_nodes("*"):
            if "-site-" not in node_id:
                self.start_process(node_id)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        if process.poll() is None:
            os.killpg(process.pid, signal_number)
        process.wait(60)

    def read_log(self, name):
        return (self.work_directory / f"{name}.log").read_text(errors="replace")

    def get_bytes(self, path):
        return OPENER.open(f"{self.url}/v1/models/{path}", timeout=20).read()

    def get_version(self, version):
        return json.loads(self.get_bytes(str(version)))

    def get_latest_number(self):
        try:
            return self.get_version("latest")["version"]
        except OSError:
            return -1

    def wait_for_version(self, version, timeout_s=150):
        require(
            wait_until(lambda: self.get_latest_number() >= version, timeout_s),
            f"version {version} was not served within {timeout_s} s",
        )

    def get_aggregate(self, version):
        content = self.get_bytes(f"{version}/aggregate")
        return array.array("i", content[8 + int.from_bytes(content[:8], "little") :])

    def read_ledger(self, site_id):
        return json.loads(self.run_checked("ledger", self.get_node(site_id), "--json"))

    def update_policy(self, site_id, **values):
        file = self.get_node(site_id) / "policy.toml"
        lines = [line for line in file.read_text().splitlines() if line.split("=")[0].strip() not in values]
        file.write_text("\n".join(lines + [f"{key} = {json.dumps(value)}" for key, value in values.items()]) + "\n")

    def publish_roster(self, *options):
        self.roster_version += 1
        next_roster = self.work_directory / f"roster-{self.roster_version}"
        self.run_checked(
            "roster",
            "sign",
            "--root-key",
            self.directory / "root.key",
            "--from",
            self.roster,
            "-o",
            next_roster,
            *options,
        )
        self.run_checked("roster", "publish", self.directory, next_roster)
        self.roster = next_roster


def raise_timeout(signal_number, frame):
    raise HarnessError(f"stopped by signal {signal_number}")


def run_main(scenario, timeout_s=600):
    """Calls scenario(product, work_directory, is_control), which returns (promise_holds, summary)."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, *sys.argv],
        )
    os.environ.setdefault("NAREVA_JAVA_OPTS", JAVA_OPTIONS)
    work_directory = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"))
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_s)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        promise_holds, summary = scenario(Path(sys.argv[1]).resolve(), work_directory, "--control" in sys.argv)
        status, result = (0, f"HOLDS: {summary}") if promise_holds else (1, f"BROKEN: {summary}")
    except Exception as error:
        traceback.print_exc()
        status, result = 2, f"HARNESS FAILURE: {error!r}"
    finally:
        signal.alarm(0)
        for process in started_processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        if "--keep" in sys.argv:
            print(f"work_directory: {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(result, flush=True)
    sys.exit(status)
