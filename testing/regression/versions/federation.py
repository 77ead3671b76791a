"""The federation of the cases of stored versions. It reads from any national replica."""

import hashlib
import re
import shutil
import time

from harness.federation import BaseFederation
from harness.scenario import JAVA_OPTIONS, require_condition, send_request, wait_until

METRICS_PORT_OFFSET = 1000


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


class Federation(BaseFederation):
    java_options = JAVA_OPTIONS

    def start_process(self, *node_ids, name):
        self.environments[name] = {"NAREVA_JAVA_OPTS": self.java_options, **self.environments.get(name, {})}
        is_aggregator = name in self.national_ids + self.regional_ids
        options = [f"--metrics={self.get_port(name) + METRICS_PORT_OFFSET}"] if is_aggregator else []
        super().start_process(*node_ids, name=name, options=options)

    def create_federation(self, toml, training_duration=None):
        self.create_nodes(toml)
        self.operator = self.get_node_directory("operator")
        self.regional_ids = self.list_nodes("*-replica-*")
        for path in self.directory.glob("nodes/*/policy.toml") if training_duration else ():
            path.write_text(f'training_duration = "{training_duration}"\n' + path.read_text())

    def wipe_data(self, node_id):
        shutil.rmtree(self.get_data_directory(node_id))

    def send_request(self, node_id, path, timeout_s=30):
        """Returns (status, body). The status is 0 after a connection error or an incomplete body."""
        port = self.get_port(node_id) + (METRICS_PORT_OFFSET if path in ("/metrics", "/readyz") else 0)
        return send_request(port, path if path.startswith("/") else f"/v1/models/{path}", timeout_s)[:2]

    def get_description(self, node_id, version):
        return self.fetch_version(version, node_id, 8)

    def get_latest_number(self, node_ids=None):
        for node_id in node_ids or self.national_ids:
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
            for node_id in node_ids or self.national_ids:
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
