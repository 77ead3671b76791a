"""Runs a small federation as separate processes in private network and mount namespaces."""

import hashlib
import http.client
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
from pathlib import Path

from plan import state_plan

JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
METRICS_PORT_OFFSET = 1000


class HarnessError(Exception):
    """The scenario could not be set up."""


def print_log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(condition, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval_s)
    return None


def require_condition(value, message):
    if not value:
        raise HarnessError(message)
    return value


def build_toml(
    model="dimension = 4096",
    period="0",
    regions=(8,),
    regional_replicas=1,
    national_replicas=3,
    privacy="planned_rounds = 2160",
    schedule="",
    extra="",
):
    text = (
        f'name = "test"\nrecord_count = 200\n[model]\n{model}\n[privacy]\n{privacy}\n'
        f'[schedule]\nperiod = {period}\ndeadline = "30s"\ngrace = "10s"\n{schedule}\n'
        f"[national]\nreplicas = {national_replicas}\n{extra}\n"
    )
    for index, sites in enumerate(regions):
        text += f'[[regions]]\nid = "r{index}"\nreplicas = {regional_replicas}\nsites = {sites}\n'
    return text


class Cluster:
    def __init__(self, product, work_directory):
        self.product = product
        self.work_directory = work_directory
        self.directory = work_directory / "federation"
        self.operator = self.directory / "operator"
        self.processes = {}
        self.environments = {}
        self.mount_points = []
        self.java_options = JAVA_OPTIONS

    def create_federation(self, toml, training_duration=None):
        (self.work_directory / "federation.toml").write_text(state_plan(toml))
        result = self.run_command("init", self.work_directory / "federation.toml", self.directory)
        require_condition(result.returncode == 0, f"init failed: {result.stderr}")
        self.nationals = self.list_node_ids("national-*")
        self.regionals = self.list_node_ids("*-replica-*")
        for path in self.directory.glob("nodes/*/policy.toml") if training_duration else ():
            path.write_text(f'training_duration = "{training_duration}"\n' + path.read_text())

    def run_command(self, *arguments, timeout_s=300):
        return subprocess.run(
            [self.product / "bin/nareva", *map(str, arguments)],
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            timeout=timeout_s,
        )

    def list_node_ids(self, pattern):
        return sorted(path.name for path in (self.directory / "nodes").glob(pattern))

    def get_data_directory(self, node_id):
        return self.directory / "nodes" / node_id / "data"

    def read_log(self, name):
        return (self.work_directory / f"{name}.log").read_text(errors="replace")

    def mount_tmpfs(self, node_id, size_mib):
        path = self.get_data_directory(node_id)
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)
        self.mount_points.append(path)

    def start_nodes(self, *names):
        """Each name is a server's id, or "sites" for one process with all sites."""
        for name in names:
            role = "site" if name == "sites" else "keyholder" if name.startswith("keyholder") else "aggregator"
            node_ids = self.list_node_ids("*-site-*") if name == "sites" else [name]
            arguments = [self.directory / "nodes" / node_id for node_id in node_ids]
            if role == "aggregator":
                arguments.append(f"--metrics={self.get_http_port(name) + METRICS_PORT_OFFSET}")
            with open(self.work_directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.product / "bin/nareva", role, *arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env={
                        **os.environ,
                        "NAREVA_JAVA_OPTS": self.java_options,
                        **self.environments.get(name, {}),
                    },
                )

    def start_all_nodes(self):
        self.start_nodes(*self.nationals, *self.regionals, *self.list_node_ids("keyholder-*"), "sites")

    def send_signal(self, name, number):
        try:
            os.killpg(self.processes[name].pid, number)
        except ProcessLookupError:
            pass

    def kill_nodes(self, *names):
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def wipe_data(self, node_id):
        shutil.rmtree(self.get_data_directory(node_id))

    def get_http_port(self, node_id):
        config = (self.directory / "nodes" / node_id / "node.toml").read_text()
        return int(re.search(r"http.listen = '[^:]+:(\d+)", config)[1])

    def send_request(self, node_id, path, timeout_s=30):
        """Returns (status, body). The status is 0 after a connection error or an incomplete body."""
        port = self.get_http_port(node_id) + (METRICS_PORT_OFFSET if path in ("/metrics", "/readyz") else 0)
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
        try:
            connection.request("GET", path if path.startswith("/") else f"/v1/models/{path}")
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def get_description(self, node_id, version):
        status, body = self.send_request(node_id, str(version), 8)
        return json.loads(body) if status == 200 else None

    def get_latest_number(self, node_ids=None):
        for node_id in node_ids or self.nationals:
            if description := self.get_description(node_id, "latest"):
                return description["version"]
        return -1

    def wait_for_version(self, number, timeout_s=240, node_ids=None):
        return wait_until(lambda: self.get_latest_number(node_ids) >= number, timeout_s)

    def require_version(self, number, timeout_s=300):
        require_condition(self.wait_for_version(number, timeout_s), f"no version {number} within {timeout_s} s")

    def is_ready(self, node_id):
        return self.send_request(node_id, "/readyz", 3)[0] == 200

    def find_leader(self, node_ids=None):
        def query_leader():
            for node_id in node_ids or self.nationals:
                metrics = self.send_request(node_id, "/metrics", 3)[1].decode()
                if re.search(r"^nareva_(raft_)?(is_)?leader(\{.*\})? 1", metrics, re.MULTILINE):
                    return node_id

        return require_condition(wait_until(query_leader, 60), "no leader within 60 s")

    def pause_training(self):
        """Returns the latest version's number once it has been stable for 4 s."""
        require_condition(self.run_command("pause", self.operator).returncode == 0, "pause failed")
        number = None
        while number != (number := self.get_latest_number()):
            time.sleep(4)
        return number

    def check_version(self, node_id, description):
        """Returns one message for each file of the version that node_id does not serve intact."""
        errors = []
        for name, artifact in description["artifacts"].items():
            status, body = self.send_request(node_id, f"{description['version']}/{name}")
            if status != 200 or hashlib.sha256(body).hexdigest() != artifact["sha256"]:
                errors.append(f"{node_id} {description['version']}/{name}: {status} {body[:200]!r}")
        return errors

    def close(self):
        self.kill_nodes(*self.processes)
        for path in self.mount_points:
            subprocess.run(["umount", path])


def run_scenario(scenario, timeout_s=900):
    """Calls scenario(cluster, is_control), which returns (holds, summary), and exits with 0, 1 or 2."""
    if "NAREVA_TEST_NAMESPACE" not in os.environ:
        os.environ["NAREVA_TEST_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, *sys.argv],
        )

    def raise_timeout(number, _):
        raise HarnessError(f"stopped by signal {number}; timeout_s is {timeout_s}")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_s)
    work_directory = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"))
    cluster = Cluster(Path(sys.argv[1]).resolve(), work_directory)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        holds, summary = scenario(cluster, "--control" in sys.argv)
        exit_status, summary = (0, f"HOLDS: {summary}") if holds else (1, f"BROKEN: {summary}")
    except Exception as error:
        traceback.print_exc()
        exit_status, summary = 2, f"HARNESS FAILURE: {error!r}"
    finally:
        signal.alarm(0)
        cluster.close()
        if "--keep" in sys.argv:
            print_log("kept", work_directory)
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(exit_status)
