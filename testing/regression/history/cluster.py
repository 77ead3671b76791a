"""Starts, stops and partitions Nareva processes. It must run in its own network namespace.

Each process has its own group id, by which nft rules identify the connections that it dials.
"""

import collections
import functools
import json
import math
import operator
import os
import re
import shutil
import signal
import string
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from harness.plan import state_plan
from harness.scenario import send_request

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SLOT_COUNT, ROUND_WINDOW, SITES_PER_REGION = 32, 128, 10
RECORDS_TABLE = '[records]\npatient_id = "patient"\nlabel = "label"\nnumeric = ["stay"]\n'
EPSILON, DELTA, FLOOR_FRACTION = 1e6, 1e-6, 0.4
# The largest rho for (EPSILON, DELTA), in units of 1e-12, by the conversion in docs/design/privacy.md.
CAP = 1e12 * max(
    (EPSILON - math.log(1 - 1 / alpha) + math.log(alpha * DELTA) / (alpha - 1)) / alpha
    for alpha in (1 + 10 ** (step / 5000) for step in range(-25000, 15000))
)
PARTITION_RULES = {
    "drop": "drop",
    "drop_requests": "ct direction original drop",
    "drop_replies": "ct direction reply drop",
    "reset": "tcp flags & rst == 0 reject with tcp reset",
    "lossy": "numgen random mod 100 < 25 drop",
    "slow": "limit rate over 60 kbytes/second burst 70 kbytes drop",
}


def wait_until(condition, timeout, interval=0.1):
    """Returns the seconds until condition() was true, or None after timeout."""
    start = time.monotonic()
    while True:
        with suppress(OSError):
            if condition():
                return round(time.monotonic() - start, 2)
        if time.monotonic() - start > timeout:
            return None
        time.sleep(interval)


def create_model(dimension, first_value=0.0):
    header = json.dumps({"w": {"dtype": "F32", "shape": [dimension], "data_offsets": [0, 4 * dimension]}}).encode()
    return struct.pack("<Q", len(header)) + header + struct.pack("<f", first_value) + bytes(4 * dimension - 4)


def compute_slot_count(site_count):
    """Returns the number of coordinates that the trainer uses for one round."""
    return max(SLOT_COUNT, site_count)


def list_records(site_index):
    """Returns a site's (label, stay) for each patient. The count, the rate and the mean differ between sites."""
    return [(int(row % (2 + site_index % 3) == 0), 1 + (row + site_index) % 7) for row in range(40 + site_index)]


class Node:
    """One process: a replica, a key holder, or one or more sites."""

    def __init__(self, cluster, name, command, directories, group):
        self.cluster, self.name, self.command, self.group = cluster, name, command, group
        self.directories, self.data = directories, directories[0] / "data"
        self.process, self.group_id = None, 20000 + len(cluster.nodes)
        self.metrics_port = 9900 + len(cluster.nodes) if command == "aggregator" else None
        self.fault_lock, self.disk_lock = threading.Lock(), threading.RLock()
        self.log = cluster.work / "logs" / f"{name}.log"
        config = (directories[0] / "node.toml").read_text()
        ports = dict(re.findall(r"(api|raft|http).listen = '127.0.0.1:(\d+)'", config))
        self.api_port, self.raft_port, self.http_port = (int(ports.get(key, 0)) for key in ("api", "raft", "http"))

    def start(self, *options):
        with self.disk_lock, open(self.log, "ab") as log:
            if self.process or self.cluster.is_closed:
                return
            if self.metrics_port:
                options += ("--metrics", str(self.metrics_port))
            if self.command == "site" and len(self.directories) > 1:
                options += ("--shared-cores",)
            log.write(f"=== start at {self.cluster.get_time()} {options}\n".encode())
            log.flush()
            self.process = subprocess.Popen(
                [self.cluster.executable, self.command, *self.directories, *options],
                env=self.cluster.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=self.group_id,
            )

    def send_signal(self, number):
        with self.disk_lock:
            if self.process and self.process.poll() is None:
                # SIGTERM does not reach the trainer, as with the systemd unit's KillMode=mixed.
                (os.kill if number == signal.SIGTERM else os.killpg)(self.process.pid, number)

    def stop(self, number=signal.SIGKILL):
        with self.disk_lock:
            if not self.process:
                return
            self.send_signal(number)
            try:
                self.process.wait(60)
            except subprocess.TimeoutExpired:
                self.cluster.record("problem", rule="ignored_sigterm", detail=self.name)
                self.send_signal(signal.SIGQUIT)  # Writes the stack traces to the log.
                time.sleep(1)
                self.send_signal(signal.SIGKILL)
                self.process.wait()
            self.process = None
            self.cluster.on_stop(self)

    def is_ready(self):
        return send_request(self.metrics_port, "/readyz", 1)[0] == 200

    def get_metric(self, name):
        text = send_request(self.metrics_port, "/metrics", 0.5)[1].decode()
        match = re.search(rf"^nareva_{name}\{{.*\}} (\S+)", text, re.MULTILINE)
        return float(match[1]) if match else None

    def count_in_raft_log(self, pattern):
        for _ in range(3):  # A segment can be renamed or deleted during the scan.
            with suppress(OSError):
                paths = sorted(self.data.glob("raft/*/current/log_*"), key=lambda path: path.stat().st_mtime)
                for path in reversed([*self.data.glob("raft/*/sm/snapshot*"), *paths]):
                    if count := path.read_bytes().count(pattern):
                        return count
        return 0

    def has_in_checkpoint(self, pattern):
        with suppress(OSError):
            return pattern in (self.data / "checkpoint-5.log").read_bytes()
        return False

    def wipe_disk(self, directories=None):
        with self.disk_lock:
            for directory in directories or self.directories:
                self.cluster.record("disk_lost", node=directory.name)
                shutil.rmtree(directory / "data", ignore_errors=True)
                (directory / "data").mkdir(exist_ok=True)


class Cluster:
    def __init__(
        self,
        product,
        work,
        dimension=SLOT_COUNT * ROUND_WINDOW,
        planned_rounds=1000,
        period_s=0,
        deadline_s=900,
        grace_s=180,
        national_count=3,
        regional_count=3,
        region_count=3,
        unit="hospital",
        site_process_sizes=(1, 2, 7),
        min_training_duration_ms=1500,
        java_options="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4",
        training_spread_ms=1000,
        main_share=1,
        requires_token=False,
    ):
        self.work, self.product, self.executable = work, product, product / "bin" / "nareva"
        self.start_time, self.start_wall_time = time.monotonic(), time.time()
        self.events, self.is_closed, self.on_stop = [], False, lambda node: None
        self.environment = dict(
            os.environ,
            NAREVA_JAVA_OPTS=f"{java_options} -XX:-UsePerfData -Djava.io.tmpdir={work / 'tmp'}",
        )
        self.regions, self.dimension, self.period_s = string.ascii_lowercase[:region_count], dimension, period_s
        self.has_tasks, self.requires_token, self.token = main_share < 1, requires_token, None
        self.progress_timeout_s = 2 * period_s + deadline_s + grace_s + 60
        self.sites = [f"{region}-site-{index}" for region in self.regions for index in range(SITES_PER_REGION)]
        self.slot_count = compute_slot_count(len(self.sites))
        self.root, self.nodes = work / "federation", {}
        self.roster_file = self.root / "roster"
        self.partitions, self.partition_lock, self.operator_lock = (
            {},
            threading.Lock(),
            threading.Lock(),
        )
        self.backup_locks = collections.defaultdict(threading.Lock)
        self.damaged_files, self.revoked_sites = set(), set()
        for name in ("logs", "trainer", "backups", "tmp"):
            (work / name).mkdir(parents=True)
        shutil.copy(SCRIPT_DIRECTORY / "trainer.py", work / "trainer")
        (work / "initial.safetensors").write_bytes(create_model(dimension))
        (work / "federation.toml").write_text(
            state_plan(
                f"""name = "history"
base_port = 9600
national.replicas = {national_count}
model = {{ initial = "initial.safetensors", clip_norm = 1, server_rate = {len(self.sites)} }}
privacy = {{ epsilon = {EPSILON}, share = {main_share}, planned_rounds = {planned_rounds}, min_sites = 8, floor_fraction = {FLOOR_FRACTION}, unit = "{unit}" }}
[schedule]
period = "{period_s}s"
deadline = "{deadline_s}s"
grace = "{grace_s}s"
[trainer]
command = [{json.dumps(sys.executable)}, "-SI", "trainer.py"]
directory = "trainer"
sandbox = "none"
environment = {{ SLOT_COUNT = "{self.slot_count}", ROUND_WINDOW = "{ROUND_WINDOW}", SITES = "{",".join(self.sites)}" }}
"""
                + RECORDS_TABLE * self.has_tasks
                + "".join(
                    f'[[regions]]\nid = "{region}"\nreplicas = {regional_count}\nsites = {self._write_records(region)}\n'
                    for region in self.regions
                )
            )
        )
        status, output = self.run_command("init", work / "federation.toml", self.root, timeout=300)
        if status:
            raise RuntimeError(output)
        for index, site in enumerate(self.sites):
            # Different durations spread the uploads, so that faults occur while the lists are partial.
            with open(self.root / "nodes" / site / "policy.toml", "a+") as file:
                file.write(f'training_duration = "{min_training_duration_ms + index * 370 % training_spread_ms}ms"\n')
                file.seek(0)
                if unit == "patient" and not re.search("^trust_trainer_clipping", file.read(), re.MULTILINE):
                    file.write("trust_trainer_clipping = true\n")
        self.root_key = re.search("[0-9a-f]{64}", (self.root / "operator" / "node.toml").read_text())[0]
        self.record(
            "setup",
            sites=self.sites,
            national_count=national_count,
            regional_count=regional_count,
            regions=self.regions,
            unit=unit,
            planned_rounds=planned_rounds,
            main_share=main_share,
            start_wall_time=self.start_wall_time,
            progress_timeout_s=self.progress_timeout_s,
            roster=self.roster_file.read_bytes().hex(),
        )
        self._add_nodes(national_count, regional_count, site_process_sizes)
        self.disk_permits = {group: threading.Semaphore(len(nodes) // 2) for group, nodes in self.groups.items()}

    def _write_records(self, region):
        """Returns the region's `sites` as TOML. Only a federation with tasks has record files."""
        if not self.has_tasks:
            return SITES_PER_REGION
        sites = [site for site in self.sites if site.startswith(region)]
        for site in sites:
            rows = enumerate(list_records(self.sites.index(site)))
            (self.work / f"{site}.csv").write_text(
                "patient,site,label,stay\n"
                + "".join(f"{row + 1},{site},{label},{stay}\n" for row, (label, stay) in rows)
            )
        return "[" + ", ".join(f'{{ csv = "{site}.csv" }}' for site in sites) + "]"

    def _add_nodes(self, national_count, regional_count, site_process_sizes):
        def add_node(name, command, group=None, ids=None):
            self.nodes[name] = Node(self, name, command, [self.root / "nodes" / id for id in ids or [name]], group)
            return self.nodes[name]

        self.groups = {
            "national": [add_node(f"national-{index}", "aggregator", "national") for index in range(national_count)]
        }
        self.key_holders = [add_node(f"keyholder-{index}", "keyholder") for index in range(7)]
        self.site_nodes = []
        for region in self.regions:
            self.groups[region] = [
                add_node(f"{region}-replica-{index}", "aggregator", region) for index in range(regional_count)
            ]
            ids = [site for site in self.sites if site.startswith(region)]
            for size in site_process_sizes:
                self.site_nodes.append(add_node(f"{region}-sites-{size}", "site", region, ids[:size]))
                ids = ids[size:]
        self.replicas = functools.reduce(operator.iadd, self.groups.values(), [])

    def start(self):
        self.set_partition(None)
        for node in self.replicas if self.requires_token else ():
            with open(node.directories[0] / "node.toml", "r+") as file:
                text = file.read()
                file.seek(0)
                file.write("http.require_token = true\n" + text)
        for node in self.nodes.values():
            node.start()
        if self.requires_token:
            wait_until(lambda: all(node.is_ready() for node in self.replicas), 300)
            self.token = self.add_reader("observer")
            (self.work / "observer.token").write_text(self.token)

    def add_reader(self, name):
        """Returns the new reader's token, or None if `reader add` failed."""
        status, output = self.run_command("reader", "add", self.root, name, "--scope", "status,models")
        return None if status else re.search(r"nareva_\S+", output)[0]

    def send_read(self, node, path, timeout, method="GET", headers=(), token=None):
        """Calls a replica's read API with `token`, or else the observer's."""
        authorization = {"Authorization": f"Bearer {token or self.token}"} if token or self.token else {}
        return send_request(node.http_port, path, timeout, method, {**authorization, **dict(headers)})

    def close(self):
        self.is_closed = True
        for node in list(self.nodes.values()):
            node.stop()

    def set_partition(self, key, mode=None, matches=None, port_kinds=("api", "raft")):
        """Applies mode to the connections for which matches(client name, server name) is true. No mode removes key."""
        with self.partition_lock:
            links = [
                f"{client.group_id} . {port}"
                for client in self.nodes.values()
                for server in self.nodes.values()
                for kind in port_kinds
                if mode
                and client is not server
                and (port := getattr(server, f"{kind}_port"))
                and matches(client.name, server.name)
            ]
            self.partitions.pop(key, None)
            if links:
                self.partitions[key] = (
                    f"meta l4proto tcp ct mark . ct original proto-dst {{ {', '.join(links)} }} {PARTITION_RULES[mode]};"
                )
            marks = ", ".join(f"{node.group_id} : {node.group_id}" for node in self.nodes.values())
            subprocess.run(
                ["nft", "-f", "-"],
                check=True,
                text=True,
                input=f"""
table inet faults {{
  chain set_marks {{ type filter hook output priority 0; }}
  chain partitions {{ type filter hook input priority 0; }}
}}
flush table inet faults
table inet faults {{
  chain set_marks {{ ct state new ct mark set meta skgid map {{ {marks} }}; }}
  chain partitions {{ {" ".join(self.partitions.values())} }}
}}
""",
            )

    def find_leader(self, group, timeout=0):
        deadline = time.monotonic() + timeout
        while True:
            leader = next((node for node in self.groups[group] if node.get_metric("leader")), None)
            if leader or time.monotonic() > deadline:
                return leader
            time.sleep(0.1)

    def run_command(self, *arguments, timeout=120):
        """Runs bin/nareva, records the call, and returns (exit status, output). A timeout has status 124."""
        start, arguments = self.get_time(), [str(argument) for argument in arguments]
        try:
            result = subprocess.run(
                [self.executable, *arguments],
                cwd=self.work,
                timeout=timeout,
                text=True,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
            status, output = (
                result.returncode,
                re.sub(r".*(Using incubator|MacAddressUtil).*\n", "", result.stdout).strip(),
            )
        except subprocess.TimeoutExpired:
            status, output = 124, "timed out"
        self.record(
            "command",
            arguments=[argument.replace(f"{self.work}/", "") for argument in arguments],
            start=start,
            status=status,
            output=output.replace(f"{self.work}/", "")[-3000:],
        )
        return status, output

    def get_time(self):
        return round(time.monotonic() - self.start_time, 4)

    def record(self, kind, **fields):
        event = {"kind": kind, "t": self.get_time(), **fields}
        self.events.append(event)
        if kind in ("fault", "note", "problem", "recovery", "command", "group_lost"):
            text = json.dumps(fields)[: 4000 if kind == "problem" else 420]
            print(
                time.strftime("%H:%M:%S", time.gmtime()),
                f"{event['t']:7.1f} {kind} {text}",
                flush=True,
            )
        return event
