"""Runs a small federation as separate processes, in new network and mount namespaces."""

import argparse
import hashlib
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
import urllib.error
import urllib.request
from pathlib import Path

from plan import state_plan

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ARTIFACT_NAMES = [
    "record",
    "weights",
    "optimizer_state",
    "aggregate",
    "key_sum",
    "manifest",
    "approvals",
    "roster",
]
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the scenario failed, so there is no verdict."""


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def wait_until(condition, timeout_s, interval_s=0.3):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval_s)
    return False


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


def build_toml(
    regions=("north",),
    regional_replicas=1,
    national_replicas=3,
    site_count=8,
    dimension=4096,
    period="2s",
    deadline="60s",
    planned_rounds=2000,
    schedule="",
    privacy="",
):
    text = f"""name = "trial"
record_count = 500
[model]
dimension = {dimension}
[privacy]
epsilon = 50
planned_rounds = {planned_rounds}
min_sites = 8
{privacy}
[schedule]
period = "{period}"
deadline = "{deadline}"
grace = "20s"
{schedule}
[national]
replicas = {national_replicas}
"""
    for region in regions:
        text += f'[[regions]]\nid = "{region}"\nreplicas = {regional_replicas}\nsites = {site_count}\n'
    return text


class Federation:
    """The process name "sites" denotes one process that runs every site."""

    instances = []

    def __init__(self, product, work_directory, toml):
        self.product = Path(product)
        self.work_directory = work_directory
        self.directory = work_directory / "federation"
        self.processes = {}
        Federation.instances.append(self)
        (work_directory / "federation.toml").write_text(state_plan(toml))
        self.run_checked("init", work_directory / "federation.toml", self.directory)
        self.root_key = re.search("[0-9a-f]{64}", (self.directory / "operator/node.toml").read_text())[0]
        self.national_ids = self.list_ids("national-*")

    def run_command(self, *arguments, product=None, prefix=(), environment=None, timeout_s=180):
        command = [*prefix, (product or self.product) / "bin/nareva", *arguments]
        return subprocess.run(
            [str(part) for part in command],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            stdin=subprocess.DEVNULL,
            env={**os.environ, **(environment or {})},
        )

    def start_command(self, *arguments):
        return subprocess.Popen(
            [self.product / "bin/nareva", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def run_checked(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        require_condition(
            result.returncode == 0,
            f"{arguments[0]} exited with {result.returncode}: {result.stderr}",
        )
        return result.stdout.strip()

    def list_ids(self, pattern):
        return sorted(path.name for path in (self.directory / "nodes").glob(pattern))

    def list_process_names(self):
        return [node_id for node_id in self.list_ids("*") if "-site-" not in node_id] + ["sites"]

    def get_node_directory(self, node_id):
        return self.directory / "nodes" / node_id

    def get_data_directory(self, node_id):
        return self.get_node_directory(node_id) / "data"

    def get_http_port(self, node_id):
        text = (self.get_node_directory(node_id) / "node.toml").read_text()
        return int(re.findall(r"listen\s*=\s*[\"'][^\"']*:(\d+)", text)[-1])

    def get_url(self, node_id):
        return f"http://127.0.0.1:{self.get_http_port(node_id)}"

    def start_nodes(self, *names, product=None, options=(), prefix=()):
        for name in names or self.list_process_names():
            node_ids = self.list_ids("*-site-*") if name == "sites" else [name]
            role = "site" if "site" in name else "keyholder" if "keyholder" in name else "aggregator"
            command = [
                *prefix,
                (product or self.product) / "bin/nareva",
                role,
                *map(self.get_node_directory, node_ids),
                *options,
            ]
            with open(self.work_directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [str(part) for part in command],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal_number)
        for process in processes:
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def delete_data(self, *node_ids):
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id), ignore_errors=True)
            self.get_data_directory(node_id).mkdir(exist_ok=True)

    def read_log(self, name):
        return (self.work_directory / f"{name}.log").read_text()

    def fetch_path(self, path, node_id="national-0", timeout_s=20):
        """Returns the HTTP status and the body. The status is 0 without a response."""
        try:
            with OPENER.open(f"{self.get_url(node_id)}/v1/models/{path}", timeout=timeout_s) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, str(error).encode()

    def get_latest_version(self, node_id="national-0", timeout_s=20):
        status, body = self.fetch_path("latest", node_id, timeout_s)
        return json.loads(body)["version"] if status == 200 else -1

    def wait_for_version(self, version, timeout_s=180, node_id="national-0"):
        return wait_until(lambda: self.get_latest_version(node_id) >= version, timeout_s)

    def require_version(self, version, timeout_s=240, node_id="national-0"):
        require_condition(
            self.wait_for_version(version, timeout_s, node_id),
            f"version {version} was not served within {timeout_s} s",
        )

    def get_status(self):
        return json.loads(self.run_command("status", self.directory, "--json", "--timeout", "5").stdout)

    def pause_training(self):
        """Pauses, waits until the last round has ended in every group with a leader, and returns the latest version."""
        self.run_checked("pause", self.directory)
        require_condition(
            wait_until(
                lambda: all(group["phase"] == "ended" for group in self.get_status()["groups"] if group["leader"]),
                120,
            ),
            "the last round did not end within 120 s",
        )
        time.sleep(2)
        return self.get_latest_version()

    def hash_history(self, last_version, node_id="national-0"):
        """Maps each file's path to its SHA-256, or to the HTTP status if that is not 200."""
        hashes = {}
        for version in range(last_version + 1):
            for name in ARTIFACT_NAMES:
                status, body = self.fetch_path(f"{version}/{name}", node_id)
                hashes[f"{version}/{name}"] = hashlib.sha256(body).hexdigest() if status == 200 else status
        return hashes

    def run_audit(self, state_name="audit-state.json", node_ids=("national-0",), **options):
        urls = [part for node_id in node_ids for part in ("--url", self.get_url(node_id))]
        return self.run_command(
            "audit",
            "--roster",
            self.directory / "roster",
            "--root-key",
            self.root_key,
            *urls,
            "--state",
            self.work_directory / state_name,
            **options,
        )


def describe_result(result):
    lines = [
        line
        for line in (result.stdout + result.stderr).splitlines()
        if "incubator" not in line and "MacAddressUtil" not in line
    ]
    return f"exit {result.returncode}: " + " | ".join(lines)[:700]


def raise_timeout(signal_number, frame):
    raise HarnessError(f"the scenario was ended by signal {signal_number}")


def run_scenario(scenario, timeout_s=600, add_arguments=None):
    """Calls scenario(arguments, work_directory), which returns (promise_holds, summary), and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("product", type=lambda text: Path(text).resolve(), help="the directory with bin/nareva")
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--keep", action="store_true", help="keep the temporary directory")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    if "SCENARIO_IN_NAMESPACE" not in os.environ:
        os.environ["SCENARIO_IN_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, "-B", *sys.argv],
        )
    os.environ.setdefault("NAREVA_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4")
    work_directory = Path(tempfile.mkdtemp(prefix="nareva-"))
    for signal_number in (signal.SIGALRM, signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, raise_timeout)
    signal.alarm(timeout_s)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        if arguments.keep:
            log_message(f"work directory: {work_directory}")
        holds, summary = scenario(arguments, work_directory)
        exit_status, line = (0, f"HOLDS: {summary}") if holds else (1, f"BROKEN: {summary}")
    except Exception as error:
        traceback.print_exc()
        exit_status, line = 2, f"HARNESS FAILURE: {error!r}"
    signal.alarm(0)
    for federation in Federation.instances:
        federation.stop_nodes(signal_number=signal.SIGKILL)
    if not arguments.keep:
        shutil.rmtree(work_directory, ignore_errors=True)
    print(line, flush=True)
    sys.exit(exit_status)
