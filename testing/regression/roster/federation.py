"""Runs a small federation in a private network namespace, through the documented commands only."""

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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plan import state_plan

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the scenario failed."""


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.3)
    return False


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


def map_parallel(function, items):
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(function, items))


def build_toml(
    regions=(("north", 1, 8),),
    national_replicas=1,
    period="3s",
    deadline="40s",
    grace="10s",
    privacy="epsilon = 8\nplanned_rounds = 400\nmin_sites = 8",
    model="dimension = 4096",
    schedule="",
):
    text = (
        f'name = "trial"\nrecord_count = 500\n[model]\n{model}\n[privacy]\n{privacy}\n[schedule]\n'
        f'period = "{period}"\ndeadline = "{deadline}"\ngrace = "{grace}"\n{schedule}\n'
        f"[national]\nreplicas = {national_replicas}\n"
    )
    for region_id, replica_count, site_count in regions:
        text += f'[[regions]]\nid = "{region_id}"\nreplicas = {replica_count}\nsites = {site_count}\n'
    return text


class Federation:
    def __init__(self, product_directory, work_directory):
        self.program = Path(product_directory).resolve() / "bin/nareva"
        self.work_directory = work_directory
        self.directory = work_directory / "federation"
        self.processes = {}
        self.environment = {key: value for key, value in os.environ.items() if "proxy" not in key.lower()}
        self.environment.setdefault("NAREVA_JAVA_OPTS", JAVA_OPTIONS)

    def initialize_nodes(self, toml, separate_rosters=True):
        """Runs init. With separate_rosters, each node gets its own roster file, as on its own machine."""
        (self.work_directory / "federation.toml").write_text(state_plan(toml))
        self.run_checked("init", self.work_directory / "federation.toml", self.directory)
        self.roster = self.work_directory / "roster-1"
        self.roster_count = 1
        self.root_key = self.directory / "root.key"
        shutil.copy(self.directory / "roster", self.roster)
        self.root_public_key = re.search("[0-9a-f]{64}", self.read_config("operator"))[0]
        if separate_rosters:
            self.separate_roster_files()

    def separate_roster_files(self):
        for node_id in self.list_node_ids("*") + ["operator"]:
            shutil.copy(self.roster, self.get_directory(node_id) / "roster")
            config = re.sub(r"(?m)^roster\s*=.*$", 'roster = "roster"', self.read_config(node_id))
            (self.get_directory(node_id) / "node.toml").write_text(config)

    def get_directory(self, node_id):
        return self.directory / ("operator" if node_id == "operator" else f"nodes/{node_id}")

    def read_config(self, node_id):
        return (self.get_directory(node_id) / "node.toml").read_text()

    def list_node_ids(self, pattern):
        return sorted(path.name for path in (self.directory / "nodes").glob(pattern))

    def run_command(self, *arguments, prefix=()):
        return subprocess.run(
            [*prefix, self.program, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            stdin=subprocess.DEVNULL,
            timeout=180,
            env=self.environment,
            cwd=self.work_directory,
        )

    def run_checked(self, *arguments, prefix=()):
        result = self.run_command(*arguments, prefix=prefix)
        require_condition(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stdout}")
        return result.stdout

    def start_command(self, name, *arguments):
        with open(self.work_directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [self.program, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.environment,
                start_new_session=True,
            )

    def start_process(self, *node_ids, options=()):
        """Starts one process for node_ids, and registers it under the first id."""
        name = node_ids[0]
        command = "site" if "site" in name else "keyholder" if "keyholder" in name else "aggregator"
        self.start_command(name, command, *map(self.get_directory, node_ids), *options)

    def start_nodes(self, separate_site_ids=()):
        site_ids = [site_id for site_id in self.list_node_ids("*-site-*") if site_id not in separate_site_ids]
        for node_id in self.list_node_ids("*"):
            if node_id not in site_ids:
                self.start_process(node_id)
        self.start_process(*site_ids)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, signal_number)
        for name in names:
            self.processes[name].wait(60)
            del self.processes[name]

    def read_log(self, name):
        return (self.work_directory / f"{name}.log").read_text()

    def get_url(self, node_id):
        return "http://" + re.findall(r"""listen\s*=\s*["']([^"']+)""", self.read_config(node_id))[-1]

    def get_latest(self, node_ids=None):
        for node_id in node_ids or self.list_node_ids("national-*"):
            try:
                return json.load(OPENER.open(f"{self.get_url(node_id)}/v1/models/latest", timeout=5))
            except OSError:
                pass
        return {"version": -1, "site_count": 0, "contributions": []}

    def wait_for_versions(self, version_count=2, timeout_s=90, site_count=None):
        """Returns whether version_count further versions are served, the last with site_count sites."""
        deadline = time.monotonic() + timeout_s
        first_version = None
        while time.monotonic() < deadline:
            latest = self.get_latest()
            if latest["version"] >= 0:
                first_version = latest["version"] if first_version is None else first_version
                if latest["version"] >= first_version + version_count and site_count in (
                    None,
                    latest["site_count"],
                ):
                    return True
            time.sleep(0.3)
        return False

    def renew_keys(self, node_id):
        output = self.run_checked("enrol", "renew", self.get_directory(node_id))
        return Path(re.search(r"Send (\S+) to", output)[1])

    def count_releases(self, site_id):
        output = self.run_checked("ledger", self.get_directory(site_id), "--csv")
        return sum(line.startswith(f"{site_id},") for line in output.splitlines())

    def request_enrolment(self, directory_name, node_id, role, *options):
        directory = self.get_directory(directory_name)
        self.run_checked(
            "enrol",
            "request",
            directory,
            "--id",
            node_id,
            "--role",
            role,
            "--root-public-key",
            self.root_public_key,
            *options,
        )
        return directory / f"{node_id}.request"

    def try_sign_roster(self, *options):
        """Signs the successor of self.roster, and makes it self.roster if the command succeeds."""
        self.roster_count += 1
        output = self.work_directory / f"roster-{self.roster_count}"
        result = self.run_command(
            "roster",
            "sign",
            "--root-key",
            self.root_key,
            "--from",
            self.roster,
            "-o",
            output,
            *options,
        )
        if result.returncode == 0:
            self.roster = output
        return result

    def try_publish_roster(self):
        return self.run_command("roster", "publish", self.get_directory("operator"), self.roster)

    def change_roster(self, *options):
        for step in (lambda: self.try_sign_roster(*options), self.try_publish_roster):
            result = step()
            require_condition(result.returncode == 0, f"roster change {options} failed: {result.stdout}")
        log_message(result.stdout.splitlines()[-1])

    def install_roster(self, *node_ids):
        map_parallel(
            lambda node_id: self.run_checked("enrol", "install", self.get_directory(node_id), self.roster),
            node_ids,
        )

    def get_status(self, *options):
        return self.run_command("status", self.get_directory("operator"), *options)

    def run_audit(self, node_id="national-0", roster=None, state="audit-state.json", root_public_key=None):
        return self.run_command(
            "audit",
            "--roster",
            roster or self.roster,
            "--root-key",
            root_public_key or self.root_public_key,
            "--url",
            self.get_url(node_id),
            "--state",
            self.work_directory / state,
        )


def run_scenario(scenario, timeout_s=600):
    """Calls scenario(federation, is_control), which returns (promise_holds, summary), and exits."""
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} PRODUCT_DIRECTORY [--control]")
        sys.exit(2)
    if "NAREVA_TEST_NAMESPACE" not in os.environ:
        os.environ["NAREVA_TEST_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-B", *sys.argv],
        )

    def raise_timeout(signal_number, frame):
        raise HarnessError(f"signal {signal_number}; timeout_s is {timeout_s}")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_s)
    work_directory = Path(tempfile.mkdtemp(prefix="nareva-"))
    federation = Federation(sys.argv[1], work_directory)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        promise_holds, summary = scenario(federation, "--control" in sys.argv)
        status, summary = (0, f"HOLDS: {summary}") if promise_holds else (1, f"BROKEN: {summary}")
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, f"HARNESS FAILED: {error!r}"
    finally:
        signal.alarm(0)
        federation.stop_processes(*federation.processes, signal_number=signal.SIGKILL)
        if "KEEP_WORK_DIRECTORY" in os.environ:
            print(f"work_directory: {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(summary)
    sys.exit(status)
