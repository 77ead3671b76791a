"""The federation of reproduce.py."""

import functools
import operator
import os
import re
import shutil
import signal
import socket
import threading
import time

from harness.federation import BaseFederation
from harness.scenario import require_condition, require_within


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


class Federation(BaseFederation):
    shares_cores = True
    uses_optimizing_compiler = False

    def start_process(self, *node_ids, name, **options):
        optimizes = self.uses_optimizing_compiler and "keyholder" not in name
        java_options = (
            os.environ["NAREVA_JAVA_OPTS"] + " -XX:ActiveProcessorCount=2" + " -XX:TieredStopAtLevel=4" * optimizes
        )
        self.environments[name] = {"NAREVA_JAVA_OPTS": java_options}
        super().start_process(*node_ids, name=name, **options)

    def start_federation(self, **site_groups):
        """Starts every node. Each of `site_groups` is one process; the other sites share the process "sites"."""
        grouped_ids = functools.reduce(operator.iadd, site_groups.values(), [])
        self.site_groups = {
            **site_groups,
            "sites": [s for s in self.list_nodes("*-site-*") if s not in grouped_ids],
        }
        self.start_all_nodes()

    def back_up_nodes(self, *node_ids):
        """Runs `nareva backup` for all of `node_ids` concurrently."""
        for node_id in node_ids:
            backup_directory = self.work_directory / f"backup-{node_id}"
            self.start_command(backup_directory.name, "backup", self.get_node_directory(node_id), backup_directory)
        exit_statuses = [self.processes.pop(f"backup-{node_id}").wait() for node_id in node_ids]
        require_condition(not any(exit_statuses), f"nareva backup failed for one of {node_ids}")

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

    def restore_nodes(self, *node_ids):
        for node_id in node_ids:
            self.run_checked(
                "restore",
                self.get_node_directory(node_id),
                self.work_directory / f"backup-{node_id}",
            )

    def wait_for_log(self, name, pattern, timeout_s=150):
        return require_within(lambda: re.search(pattern, self.read_log(name)), timeout_s, f"{pattern!r} in {name}.log")

    def describe_status(self):
        """Returns the exit status and the first paragraph of `nareva status`."""
        result = self.run_command("status", self.directory)
        return f"status exits with {result.returncode}: " + result.stdout.split("\n\n")[0].replace("\n", " | ")

    def describe_audit(self):
        result = self.run_audit()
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
