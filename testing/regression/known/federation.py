"""Runs a federation of separate processes through the documented commands, in a new network namespace."""

import functools
import http.client
import json
import operator
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from plan import state_plan


class HarnessError(Exception):
    """A precondition of the scenario did not hold, so the run has no verdict."""


def poll_until(condition, timeout_s, interval_s=0.05):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval_s)
    return None


def wait_until(condition, timeout_s, description, interval_s=0.05):
    """Like poll_until, but raises HarnessError on timeout."""
    if result := poll_until(condition, timeout_s, interval_s):
        return result
    raise HarnessError(f"timeout after {timeout_s} s: {description}")


def build_config(
    regions,
    national_replicas=1,
    dimension=1024,
    model="",
    privacy="planned_rounds = 200",
    schedule='period = "5s"',
    extra="",
):
    """Returns a federation file. `regions` maps a region id to (replica_count, sites)."""
    text = (
        f'name = "known"\nrecord_count = 200\n[national]\nreplicas = {national_replicas}\n'
        f"[model]\n{model or f'dimension = {dimension}'}\n[privacy]\n{privacy}\n[schedule]\n{schedule}\n{extra}\n"
    )
    for region_id, (replica_count, sites) in regions.items():
        text += f'[[regions]]\nid = "{region_id}"\nreplicas = {replica_count}\nsites = {sites}\n'
    return text


class Federation:
    def __init__(self, product_directory: Path, work_directory: Path):
        self.executable = product_directory / "bin" / "nareva"
        self.work_directory = work_directory
        self.directory = work_directory / "federation"
        self.processes = {}
        self.site_groups = {}
        self.start_time = time.monotonic()
        self.uses_optimizing_compiler = False
        for name in ("logs", "tmp"):
            (work_directory / name).mkdir()

    def log_event(self, message):
        print(f"[{time.monotonic() - self.start_time:6.1f}] {message}", flush=True)

    def build_environment(self, optimizes=False):
        options = f"-XX:ActiveProcessorCount=2 -XX:-UsePerfData -Djava.io.tmpdir={self.work_directory / 'tmp'}"
        return dict(os.environ, NAREVA_JAVA_OPTS=options + ("" if optimizes else " -XX:TieredStopAtLevel=1"))

    def run_command(self, *arguments, check=True, environment=None):
        result = subprocess.run(
            [self.executable, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=150,
            stdin=subprocess.DEVNULL,
            cwd=self.work_directory,
            env={**self.build_environment(), **(environment or {})},
        )
        if check and result.returncode:
            raise HarnessError(f"nareva {arguments[0]} exited with {result.returncode}: {result.stderr[-400:]!r}")
        return result

    def create_nodes(self, config):
        (self.work_directory / "federation.toml").write_text(state_plan(config))
        self.run_command("init", "federation.toml", self.directory)

    def get_node_directory(self, node_id):
        return self.directory / "nodes" / node_id

    def get_data_directory(self, node_id):
        return self.get_node_directory(node_id) / "data"

    def list_nodes(self, pattern):
        return sorted(path.name for path in (self.directory / "nodes").glob(pattern))

    def set_policy(self, site_ids, **values):
        for site_id in site_ids:
            path = self.get_node_directory(site_id) / "policy.toml"
            lines = [line for line in path.read_text().splitlines() if line.split(" ")[0] not in values]
            path.write_text("\n".join(lines + [f"{key} = {json.dumps(value)}" for key, value in values.items()]) + "\n")

    def start_processes(self, *names, options=()):
        for name in names:
            role = "site" if name in self.site_groups else "keyholder" if "keyholder" in name else "aggregator"
            directories = [self.get_node_directory(node_id) for node_id in self.site_groups.get(name, [name])]
            if len(directories) > 1:
                directories.append("--shared-cores")
            with open(self.work_directory / "logs" / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [self.executable, role, *directories, *options],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env=self.build_environment(self.uses_optimizing_compiler and role != "keyholder"),
                )

    def start_federation(self, **site_groups):
        """Starts every node. Each of `site_groups` is one process; the other sites share the process "sites"."""
        grouped_ids = functools.reduce(operator.iadd, site_groups.values(), [])
        self.site_groups = {
            **site_groups,
            "sites": [s for s in self.list_nodes("*-site-*") if s not in grouped_ids],
        }
        self.start_processes(
            *self.list_nodes("keyholder-*"),
            *self.list_nodes("national-*"),
            *self.list_nodes("*-replica-*"),
            *self.site_groups,
        )

    def send_signal(self, signal_number, *names):
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, signal_number)

    def kill_processes(self, *names):
        self.send_signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def back_up_nodes(self, *node_ids):
        """Runs `nareva backup` for all of `node_ids` concurrently."""
        processes = [
            subprocess.Popen(
                [
                    self.executable,
                    "backup",
                    self.get_node_directory(node_id),
                    self.work_directory / f"backup-{node_id}",
                ],
                stdout=subprocess.DEVNULL,
                env=self.build_environment(),
            )
            for node_id in node_ids
        ]
        if any(process.wait() for process in processes):
            raise HarnessError(f"nareva backup failed for one of {node_ids}")

    def snapshot_disks(self, process_names, node_ids):
        """Copies the data directories of `node_ids` while `process_names` are paused, like a volume snapshot."""
        self.send_signal(signal.SIGSTOP, *process_names)
        time.sleep(0.1)
        for node_id in node_ids:
            shutil.copytree(self.get_data_directory(node_id), self.work_directory / f"snapshot-{node_id}")
        self.send_signal(signal.SIGCONT, *process_names)

    def roll_back_disks(self, *node_ids):
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            shutil.copytree(self.work_directory / f"snapshot-{node_id}", self.get_data_directory(node_id))

    def wipe_nodes(self, *node_ids):
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))
            self.get_data_directory(node_id).mkdir(mode=0o700)

    def restore_nodes(self, *node_ids):
        for node_id in node_ids:
            self.run_command(
                "restore",
                self.get_node_directory(node_id),
                self.work_directory / f"backup-{node_id}",
            )

    def get_port(self, node_id, key):
        config = (self.get_node_directory(node_id) / "node.toml").read_text()
        return int(re.search(rf"{key}.listen = .127.0.0.1:(\d+)", config)[1])

    def fetch_path(self, path, node_id="national-0", timeout_s=20):
        """Returns (HTTP status, body) of /v1/models/`path`. The status is 0 without a complete response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(node_id, "http"), timeout=timeout_s)
        try:
            connection.request("GET", f"/v1/models/{path}")
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def fetch_version(self, number="latest", node_id="national-0"):
        status, body = self.fetch_path(number, node_id)
        return json.loads(body) if status == 200 else None

    def poll_for_version(self, number, timeout_s, node_id="national-0"):
        """Returns `latest` once its number is at least `number`, or None after `timeout_s`."""

        def fetch_matching_version():
            version = self.fetch_version(node_id=node_id)
            return version if version and version["version"] >= number else None

        return poll_until(fetch_matching_version, timeout_s)

    def wait_for_version(self, number, timeout_s=180, node_id="national-0"):
        if version := self.poll_for_version(number, timeout_s, node_id):
            return version
        raise HarnessError(f"{node_id} did not serve version {number} within {timeout_s} s")

    def read_log(self, name):
        return (self.work_directory / "logs" / f"{name}.log").read_text(errors="replace")

    def wait_for_log(self, name, pattern, timeout_s=150):
        return wait_until(lambda: re.search(pattern, self.read_log(name)), timeout_s, f"{pattern!r} in {name}.log")

    def read_ledger(self, site_id):
        return json.loads(self.run_command("ledger", self.get_node_directory(site_id), "--json").stdout)

    def get_status(self):
        return json.loads(self.run_command("status", self.directory, "--json", check=False).stdout)

    def describe_status(self):
        """Returns the exit status and the first paragraph of `nareva status`."""
        result = self.run_command("status", self.directory, check=False)
        return f"status exits with {result.returncode}: " + result.stdout.split("\n\n")[0].replace("\n", " | ")

    def run_audit(self, node_id="national-0"):
        root_key = re.search("[0-9a-f]{64}", (self.get_node_directory(node_id) / "node.toml").read_text())[0]
        result = self.run_command(
            "audit",
            "--roster",
            self.directory / "roster",
            "--root-key",
            root_key,
            "--url",
            f"http://127.0.0.1:{self.get_port(node_id, 'http')}",
            "--state",
            self.work_directory / "audit-state.json",
            check=False,
        )
        return f"audit exits with {result.returncode}: {' | '.join(result.stdout.splitlines()[-4:])[-400:]}"


class ThrottlingProxy:
    """Forwards loopback connections, and counts and rate-limits the bytes that clients send."""

    def __init__(self):
        self.sent_byte_count = 0
        self.bytes_per_second = None

    def add_listener(self, target_port):
        """Returns a new port that forwards to `target_port`."""
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, args=(listener, target_port), daemon=True).start()
        return listener.getsockname()[1]

    def accept_connections(self, listener, target_port):
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_stream, args=(source, target, source is client), daemon=True).start()

    def copy_stream(self, source, target, is_upstream):
        try:
            while data := source.recv(32768):
                target.sendall(data)
                if is_upstream:
                    self.sent_byte_count += len(data)
                    if self.bytes_per_second:
                        time.sleep(len(data) / self.bytes_per_second)
        except OSError:
            pass
        for connection in (source, target):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()
