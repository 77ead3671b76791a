"""Runs Nareva nodes as processes whose disks and links can fail. Requires root."""

import datetime
import json
import os
import re
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from harness.plan import state_plan
from harness.scenario import CLEANUP, require_condition, send_request, wait_until

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SMALL_MODEL = "dimension = 4096"
HEALTHY, HANG_WRITES, HANG_FSYNCS, FAIL_INODE_READS, DELAY_WRITES = range(5)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


class Node:
    """One process. Its group id identifies its sockets in nft rules."""

    def __init__(self, cluster, node_ids):
        self.cluster, self.node_ids, self.name = cluster, node_ids, node_ids[0]
        self.role = "site" if "-site-" in self.name else "keyholder" if "keyholder" in self.name else "aggregator"
        self.directories = [cluster.root / "nodes" / node_id for node_id in node_ids]
        self.data_directory = self.fault_path = self.directories[0] / "data"
        self.log_path = cluster.work_directory / f"{self.name}.log"
        self.log_path.touch()
        self.control_path = cluster.work_directory / f"{self.name}.fault"
        self.control_path.write_bytes(bytes(16))
        self.group_id = self.metrics_port = 9000 + len(cluster.nodes)
        config = (self.directories[0] / "node.toml").read_text()
        self.ports = {
            kind: int(port) for kind, port in re.findall(r"(api|raft|http).listen = '127.0.0.1:(\d+)'", config)
        }
        self.process = None

    def start(self):
        environment = dict(self.cluster.environment)
        command = [self.cluster.nareva, self.role, *self.directories]
        if self.role != "keyholder" and self.cluster.has_large_model:  # The Vector API is slow without C2.
            environment["NAREVA_JAVA_OPTS"] = environment["NAREVA_JAVA_OPTS"].replace("-XX:TieredStopAtLevel=1", "")
        if self.role == "aggregator":
            command += ["--metrics", str(self.metrics_port)]
            if self.cluster.fault_library:
                environment.update(
                    LD_PRELOAD=str(self.cluster.fault_library),
                    FAULT_CONTROL=str(self.control_path),
                    FAULT_DIRECTORY=str(self.fault_path),
                )
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=self.group_id,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            os.killpg(self.process.pid, signal_number)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()
        self.process = None

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def is_ready(self):
        return send_request(self.metrics_port, "/readyz", 3)[0] == 200

    def set_disk_fault(self, mode, parameter=0):
        with open(self.control_path, "r+b") as file:
            file.write(struct.pack("qq", mode, parameter))

    def mount_tmpfs(self, size_mib):
        self.data_directory.mkdir(exist_ok=True)
        run_shell(f"mount -t tmpfs -o size={size_mib}m none {self.data_directory}")
        self.cluster.mounts.append(self.data_directory)

    def fill_disk(self, free_size):
        """Grows an unrelated file in the node's tmpfs until at most `free_size` bytes are free."""
        size = shutil.disk_usage(self.data_directory).free - free_size
        if size > 0:
            with open(self.data_directory / "filler", "ab") as file:
                os.posix_fallocate(file.fileno(), file.tell(), size)


class Cluster:
    def __init__(self, product, work_directory):
        self.nareva, self.work_directory = product / "bin" / "nareva", work_directory
        self.root = work_directory / "federation"
        self.nodes, self.mounts, self.fault_library, self.has_qdisc = {}, [], None, False
        self.environment = dict(os.environ)
        CLEANUP.callback(self.close)

    def initialize(
        self,
        regions,
        schedule,
        national_count=1,
        model=SMALL_MODEL,
        privacy="",
        extra="",
        separate_sites=(),
        uses_disk_faults=False,
    ):
        """`regions` maps an id to (replica count, site count). Each list in `separate_sites` gets its own process."""
        self.has_large_model = model != SMALL_MODEL
        text = (
            f'name = "test"\nrecord_count = 200\nnational.replicas = {national_count}\n[model]\n{model}\n'
            f"[privacy]\n{privacy}\n[schedule]\n{schedule}\n{extra}\n"
        )
        for region_id, (replica_count, site_count) in regions.items():
            text += f'[[regions]]\nid = "{region_id}"\nreplicas = {replica_count}\nsites = {site_count}\n'
        (self.work_directory / "federation.toml").write_text(state_plan(text))
        result = self.run_command("init", self.work_directory / "federation.toml", self.root)
        require_condition(result.returncode == 0, result.stdout)
        if uses_disk_faults:
            self.fault_library = self.work_directory / "disk_faults.so"
            run_shell(
                f"gcc -shared -fPIC -O1 -U_FORTIFY_SOURCE -o {self.fault_library} {SCRIPT_DIRECTORY}/disk_faults.c -ldl"
            )
        id_lists = [[f"national-{index}"] for index in range(national_count)] + [
            [f"keyholder-{index}"] for index in range(7)
        ]
        separate_ids = {site_id for site_ids in separate_sites for site_id in site_ids}
        for region_id, (replica_count, site_count) in regions.items():
            id_lists += [[f"{region_id}-replica-{index}"] for index in range(replica_count)]
            site_ids = [f"{region_id}-site-{index}" for index in range(site_count)]
            id_lists.append([site_id for site_id in site_ids if site_id not in separate_ids])
        for node_ids in id_lists + list(separate_sites):
            self.nodes[node_ids[0]] = Node(self, node_ids)

    def set_training_duration(self, site_id, duration):
        with open(self.root / "nodes" / site_id / "policy.toml", "a") as file:
            file.write(f'\ntraining_duration = "{duration}"\n')

    def run_command(self, *arguments):
        return subprocess.run(
            [self.nareva, *map(str, arguments)],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=180,
        )

    def get_status_text(self):
        return re.sub(
            r".*MacAddressUtil.*\n",
            "",
            self.run_command("status", self.root, "--timeout", "5").stdout,
        )

    def start_nodes(self):
        for node in self.nodes.values():
            node.start()

    def list_replicas(self, group_id):
        return [
            node for node in self.nodes.values() if node.role == "aggregator" and node.name.startswith(group_id + "-")
        ]

    def find_leader(self, group_id):
        """Returns the replica that logged the leadership of the highest term."""
        terms = [
            (int(term), node.name)
            for node in self.list_replicas(group_id)
            for term in re.findall(r" - leader in term (\d+)", node.read_log())
        ]
        return self.nodes[max(terms)[1]] if terms else None

    def find_events(self, name_prefix, pattern):
        """Returns (epoch seconds, node id, *groups) for each matching log message, in time order."""
        expression = re.compile(rf"^(\S+)Z \w+ (\S+) - {pattern}", re.MULTILINE)
        return sorted(
            (datetime.datetime.fromisoformat(match[1] + "+00:00").timestamp(), *match.groups()[1:])
            for node in self.nodes.values()
            if node.name.startswith(name_prefix)
            for match in expression.finditer(node.read_log())
        )

    def wait_for_events(self, name_prefix, pattern, timeout_s, count=1):
        def find_enough():
            events = self.find_events(name_prefix, pattern)
            return events if len(events) >= count else None

        return wait_until(find_enough, timeout_s, 0.05)

    def wait_for_outcome(self, round_number, timeout_s):
        events = self.wait_for_events(
            "national", rf"round {round_number}: (saved version.*|refused(?::| \().*)", timeout_s
        )
        return events[0][2] if events else None

    def list_receipt_holders(self, round_number):
        return {event[1] for event in self.find_events("", f"round {round_number}: release delivered")}

    def list_paying_sites(self, round_number):
        return {event[1] for event in self.find_events("", f"round {round_number}: spend recorded")}

    def get_version(self, name):
        for node in self.list_replicas("national"):
            status, body, _ = send_request(node.ports["http"], f"/v1/models/{name}", 5)
            if status == 200:
                return json.loads(body)
        return None

    def list_included_sites(self, round_number):
        """Returns the sites in the version of `round_number`; an empty set if the round saved none."""
        events = self.find_events("national", rf"round {round_number}: saved version (\d+)")
        if not events:
            return set()
        version = require_condition(
            wait_until(lambda: self.get_version(events[0][2]), 30), "the saved version is served"
        )
        return {entry["site"] for entry in version["contributions"]}

    def limit_uplink(self, node, rate, queue_packet_count=50, condition=""):
        """Shapes the packets that `node` sends and that match the nft `condition`. A second call changes the rate."""
        if not self.has_qdisc:
            self.has_qdisc = True
            run_shell(
                "ip link set lo mtu 1500 gso_max_segs 4; tc qdisc add dev lo root handle 1: htb direct_qlen 100000;"
                "nft 'add table inet shaping; add chain inet shaping output { type filter hook output priority 0; }'"
            )
        class_id = f"1:{node.group_id}"
        run_shell(
            f"tc class replace dev lo parent 1: classid {class_id} htb rate {rate} quantum 1514;"
            f"tc qdisc replace dev lo parent {class_id} bfifo limit {queue_packet_count * 1514};"
            f"nft add rule inet shaping output meta skgid {node.group_id} {condition} meta priority set {class_id}"
        )

    def drop_packets(self, table, *conditions):
        rules = "".join(f"add rule inet {table} output {condition} meta mark set 1\n" for condition in conditions)
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=(
                f"add table inet {table}\nadd chain inet {table} output {{ type filter hook output priority 0; }}\n"
                f"add chain inet {table} input {{ type filter hook input priority 0; }}\n"
                f"add rule inet {table} input meta mark 1 drop\n{rules}"
            ),
        )

    def restore_packets(self, table):
        run_shell(f"nft delete table inet {table}")

    def close(self):
        for node in self.nodes.values():
            node.kill()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
