"""The federation of the cases of rosters, with the commands that change one."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.federation import BaseFederation
from harness.scenario import log_message, require_condition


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


class Federation(BaseFederation):
    def initialize_nodes(self, toml, separate_rosters=True):
        """Runs init. With separate_rosters, each node gets its own roster file, as on its own machine."""
        self.create_nodes(toml)
        self.roster = self.work_directory / "roster-1"
        self.roster_count = 1
        self.root_key = self.directory / "root.key"
        shutil.copy(self.directory / "roster", self.roster)
        if separate_rosters:
            self.separate_roster_files()

    def separate_roster_files(self):
        for node_id in self.list_nodes("*") + ["operator"]:
            shutil.copy(self.roster, self.get_node_directory(node_id) / "roster")
            config = re.sub(r"(?m)^roster\s*=.*$", 'roster = "roster"', self.read_config(node_id))
            (self.get_node_directory(node_id) / "node.toml").write_text(config)

    def run_command(self, *arguments, **options):
        """Returns both output streams as `stdout`."""
        result = super().run_command(*arguments, **options)
        result.stdout = result.stderr + result.stdout
        return result

    def start_nodes(self, separate_site_ids=()):
        site_ids = [site_id for site_id in self.list_nodes("*-site-*") if site_id not in separate_site_ids]
        for node_id in self.list_nodes("*"):
            if node_id not in site_ids:
                self.start_process(node_id)
        self.start_process(*site_ids)

    def get_latest(self, node_ids=None):
        for node_id in node_ids or self.list_nodes("national-*"):
            if latest := self.fetch_version("latest", node_id, 5):
                return latest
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
        output = self.run_checked("enrol", "rekey", self.get_node_directory(node_id))
        return Path(re.search(r"Send (\S+) to", output)[1])

    def count_releases(self, site_id):
        output = self.run_checked("ledger", self.get_node_directory(site_id), "--csv")
        return sum(line.startswith(f"{site_id},") for line in output.splitlines())

    def request_enrolment(self, directory_name, node_id, role, *options):
        directory = self.get_node_directory(directory_name)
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
        return self.run_command("roster", "publish", self.get_node_directory("operator"), self.roster)

    def change_roster(self, *options):
        for step in (lambda: self.try_sign_roster(*options), self.try_publish_roster):
            result = step()
            require_condition(result.returncode == 0, f"roster change {options} failed: {result.stdout}")
        log_message(result.stdout.splitlines()[-1])

    def install_roster(self, *node_ids):
        map_parallel(
            lambda node_id: self.run_checked("enrol", "install", self.get_node_directory(node_id), self.roster),
            node_ids,
        )

    def run_status(self, *options):
        return self.run_command("status", self.get_node_directory("operator"), *options)
