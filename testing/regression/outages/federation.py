"""Starts a federation of 4 regions of 10 sites with default privacy settings and timeouts, and measures served versions."""

import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import threading
import time
from contextlib import closing
from datetime import datetime

from harness.plan import state_plan
from harness.scenario import send_request, wait_until

PERIOD_S, DEADLINE_S, GRACE_S, TRAINING_DURATION_S = 60, 90, 20, 10
REGIONS, SITES_PER_REGION = "abcd", 10


def fetch_text(port, path):
    """Returns the body of a 200 response from loopback, or an empty string."""
    status, body, _ = send_request(int(port), path, 1.5)
    return (body.decode() or "ok") if status == 200 else ""


class Node:
    """One process: a replica, a key holder, or one or more sites."""

    def __init__(self, federation, name, command, directories):
        self.federation, self.name, self.command, self.directories = (
            federation,
            name,
            command,
            directories,
        )
        self.group_id, self.metrics_port = (
            20000 + len(federation.nodes),
            9900 + len(federation.nodes),
        )
        self.log_file, self.process = federation.work_directory / "logs" / f"{name}.log", None
        ports = dict(
            re.findall(
                r"(api|raft|http).listen = .127.0.0.1:(\d+)",
                (directories[0] / "node.toml").read_text(),
            )
        )
        self.api_port, self.http_port = ports.get("api"), ports.get("http")
        self.log_file.touch()
        federation.nodes[name] = self

    def start(self, *options):
        if not self.process:
            options += ("--metrics", str(self.metrics_port)) if self.command != "site" else ()
            with open(self.log_file, "ab") as log:
                self.process = subprocess.Popen(
                    [self.federation.executable, self.command, *self.directories, *options],
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                    env=self.federation.environment,
                    group=self.group_id,
                    start_new_session=True,
                )

    def send_signal(self, signal_number):
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        if self.process:
            self.send_signal(signal_number)
            self.process.wait(120)
            self.process = None

    def save_disk(self):
        """Copies the data directory of the paused process, as a volume snapshot would."""
        shutil.rmtree(self.directories[0] / "data.old", ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.directories[0] / "data", self.directories[0] / "data.old")
        self.send_signal(signal.SIGCONT)

    def roll_back_disk(self):
        self.stop()
        shutil.rmtree(self.directories[0] / "data")
        (self.directories[0] / "data.old").rename(self.directories[0] / "data")

    def is_ready(self):
        return bool(fetch_text(self.metrics_port, "/readyz"))

    def is_leader(self):
        return bool(re.search(r"^nareva_leader\{.*\} 1", fetch_text(self.metrics_port, "/metrics"), re.MULTILINE))


class Federation:
    def __init__(self, product_directory, work_directory):
        self.executable, self.work_directory, self.root = (
            product_directory / "bin" / "nareva",
            work_directory,
            work_directory / "federation",
        )
        self.environment = dict(
            os.environ,
            NAREVA_JAVA_OPTS=f"-XX:TieredStopAtLevel=1 -XX:-UsePerfData -Djava.io.tmpdir={work_directory}",
        )
        self.nodes, self.versions, self.start_time, self.roster_file = (
            {},
            {},
            time.time(),
            self.root / "roster",
        )
        (work_directory / "logs").mkdir(parents=True)
        (work_directory / "federation.toml").write_text(
            state_plan(
                f'name = "stress"\nbase_port = 9600\nrecord_count = 500\nmodel.dimension = 50000\n'
                'privacy = { unit = "hospital", planned_rounds = 2160 }\n'
                f'schedule = {{ period = "{PERIOD_S}s", deadline = "{DEADLINE_S}s", grace = "{GRACE_S}s" }}\n'
                + "".join(f'[[regions]]\nid = "{region}"\nsites = {SITES_PER_REGION}\n' for region in REGIONS)
            )
        )
        self.run_command("init", "federation.toml", self.root)
        self.root_public_key = re.search("[0-9a-f]{64}", (self.root / "operator" / "node.toml").read_text())[0]
        for policy_file in self.root.glob("nodes/*/policy.toml"):
            policy_file.write_text(policy_file.read_text() + f'training_duration = "{TRAINING_DURATION_S}s"\n')

        def add_node(name, command, node_ids=None):
            return Node(
                self,
                name,
                command,
                [self.root / "nodes" / node_id for node_id in node_ids or [name]],
            )

        self.groups = {
            region: [add_node(f"{region}-replica-{index}", "aggregator") for index in range(3)] for region in REGIONS
        }
        self.groups["national"] = [add_node(f"national-{index}", "aggregator") for index in range(3)]
        self.key_holders = [add_node(f"keyholder-{index}", "keyholder") for index in range(7)]
        for region in REGIONS:
            add_node(f"{region}-site-0", "site")
            add_node(
                f"{region}-sites",
                "site",
                [f"{region}-site-{index}" for index in range(1, SITES_PER_REGION)],
            )
        threading.Thread(target=self.poll_latest_version, daemon=True).start()

    def print_event(self, message):
        print(f"{time.strftime('%H:%M:%S')} {message}", flush=True)

    def run_command(self, *arguments, timeout_s=45):
        start_time = time.time()
        result = subprocess.run(
            ["timeout", str(timeout_s), self.executable, *map(str, arguments)],
            cwd=self.work_directory,
            env=self.environment,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output = re.sub(r".*(Using incubator|MacAddressUtil).*\n", "", result.stdout).strip().replace("\n", "\n    | ")
        self.print_event(
            f"$ nareva {' '.join(map(str, arguments))}: exit {result.returncode} in {time.time() - start_time:.1f} s\n    | {output}".replace(
                f"{self.work_directory}/", ""
            )
        )
        return result.returncode

    def sign_roster(self, *options):
        previous_file, self.roster_file = (
            self.roster_file,
            self.work_directory / f"roster-{time.time():.0f}",
        )
        self.run_command(
            "roster",
            "sign",
            "--root-key",
            self.root / "root.key",
            "--from",
            previous_file,
            "-o",
            self.roster_file,
            *options,
        )

    def poll_latest_version(self):
        while True:
            for node in self.groups["national"]:
                if body := fetch_text(node.http_port, "/v1/models/latest"):
                    version = json.loads(body)
                    if version["round"] < max(self.versions, default=0):
                        self.print_event(f"RESULT WRONG: {node.name} served round {version['round']} as the latest")
                    self.versions.setdefault(version["round"], {**version, "served_time": time.time()})
                    break
            time.sleep(0.2)

    def start_all_nodes(self):
        for node in self.nodes.values():
            if node.command != "aggregator" or any(node in group for group in self.groups.values()):
                node.start()

    def sort_leader_first(self, group):
        leader = wait_until(lambda: next((node for node in self.groups[group] if node.is_leader()), None), 30)
        return sorted(self.groups[group], key=lambda node: node is not leader)

    def find_national_events(self, pattern):
        """Returns the sorted (time, round, message) of national log lines whose message matches pattern."""
        text = "".join(path.read_text(errors="replace") for path in self.work_directory.glob("logs/national-*.log"))
        return sorted(
            (datetime.fromisoformat(match[1]).timestamp(), int(match[2]), match[3])
            for match in re.finditer(rf"^(\S+Z) \w+ \S+ - round (\d+): ({pattern}.*)", text, re.MULTILINE)
        )

    def wait_for_next_spec(self):
        """Returns the round of the next spec that the national tier issues."""
        start_time = time.time()
        return wait_until(
            lambda: [event for event in self.find_national_events("spec has") if event[0] > start_time],
            240,
        )[0][1]

    def wait_for_version(self, round_number, timeout_s):
        """Returns the first served version of round_number or a later round, or None after timeout_s."""
        return wait_until(
            lambda: next(
                (version for number, version in sorted(self.versions.items()) if number >= round_number),
                None,
            ),
            timeout_s,
        )

    def count_paid_releases(self, round_number):
        release_count = 0
        for ledger_file in self.root.glob("nodes/*/data/ledger.db"):
            with closing(sqlite3.connect(f"file:{ledger_file}?mode=ro", uri=True)) as connection:
                release_count += connection.execute(
                    "SELECT COUNT(*) FROM releases WHERE round = ?", [round_number]
                ).fetchone()[0]
        return release_count

    def print_rounds(self, first_round):
        refusals = {event[1]: event for event in self.find_national_events("refused")}
        for opening_time, number, _ in self.find_national_events("opened"):
            if number >= first_round and (number in self.versions or number in refusals):
                paid_count, version = self.count_paid_releases(number), self.versions.get(number)
                outcome = (
                    f"served after {version['served_time'] - opening_time:.1f} s with {version['site_count']} sites"
                    if version
                    else f"after {refusals[number][0] - opening_time:.1f} s {refusals[number][2]}"
                )
                self.print_event(
                    f"RESULT round {number}: {outcome}; paid {paid_count}, wasted {paid_count - (version['site_count'] if version else 0)}"
                )

    def measure_recovery(self, round_number, label, timeout_s=200):
        """Prints the time from this call until a version of round_number or later is served, and returns that version."""
        start_time = time.time()
        version = self.wait_for_version(round_number, timeout_s)
        self.print_event(
            f"RESULT {label}: "
            + (
                f"round {version['round']} served {version['served_time'] - start_time:.1f} s later"
                if version
                else f"no version within {timeout_s} s"
            )
        )
        self.print_rounds(round_number)
        return version

    def partition_groups(self, first_nodes, second_nodes):
        """Drops all packets of API connections between the two lists. Empty lists remove the partition."""
        rules = "".join(
            f"meta skgid {client.group_id} tcp dport {server.api_port} ct mark set 1; "
            for clients, servers in ((first_nodes, second_nodes), (second_nodes, first_nodes))
            for client in clients
            for server in servers
        )
        script = "table inet faults {}\ndelete table inet faults\n"
        if rules:
            script += (
                f"table inet faults {{\nchain set_marks {{ type filter hook output priority 0; {rules}}}\n"
                "chain drop_marked { type filter hook input priority 0; ct mark 1 drop; }\n}\n"
            )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
