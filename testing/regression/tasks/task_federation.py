"""A federation whose sites have CSV exports, and the commands of tasks and queries."""

import csv
import json
import os
import time

from harness.federation import BaseFederation
from harness.scenario import log_message, require_within


def write_csv(path, rows, **options):
    with open(path, "w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n", **options).writerows(rows)


def replace_csv(path, rows, **options):
    """Renames a complete export over `path`."""
    temporary_path = path.with_suffix(".new")
    write_csv(temporary_path, rows, **options)
    os.rename(temporary_path, path)


class TaskFederation(BaseFederation):
    roster_version = 1

    def create_from_exports(self, exports, tables, schedule='period = "0s"\nstart_paused = true', replica_count=1):
        """Creates one region with a site for each list of rows in `exports`."""
        self.export_paths = [self.work_directory / f"export-{index}.csv" for index in range(len(exports))]
        for path, rows in zip(self.export_paths, exports, strict=False):
            write_csv(path, rows)
        sites = ", ".join(f'{{ csv = "{path.name}" }}' for path in self.export_paths)
        self.create_nodes(
            f'name = "check"\n{tables}\n[schedule]\n{schedule}\ncheck_in_window = "20s"\n'
            f"[national]\nreplicas = {replica_count}\n"
            f'[[regions]]\nid = "north"\nreplicas = {replica_count}\nsites = [{sites}]\n'
        )
        self.site_ids = self.list_nodes("*-site-*")
        self.site_groups = {site_id: [site_id] for site_id in self.site_ids}

    def start_and_wait(self):
        self.start_all_nodes()
        self.require_version(0)
        self.wait_for_sites()
        log_message("the federation is running")

    def wait_for_sites(self):
        def have_all_sites_started():
            return all((self.get_data_directory(site_id) / "ledger.db").exists() for site_id in self.site_ids)

        require_within(have_all_sites_started, 120, "all sites have a ledger")
        time.sleep(3)

    def write_file(self, name, text):
        path = self.work_directory / name
        path.write_text(text)
        return path

    def join_task(self, pattern, share, *options, site_id=None):
        target = self.get_node_directory(site_id) if site_id else self.directory
        self.run_checked("task", "join", target, pattern, "--share", share, *options)

    def run_query(self, text, *options):
        path = self.write_file("query.toml", text)
        return json.loads(self.run_checked("query", self.directory, path, "--yes", "--json", *options))

    def get_tasks(self):
        return {task["id"]: task for task in self.get_status()["tasks"]}

    def list_releases(self, site_id, task_id):
        return [release for release in self.read_ledger(site_id)["releases"] if release["task"] == task_id]

    def publish_roster(self, *options):
        self.roster_version += 1
        next_roster = self.work_directory / f"roster-{self.roster_version}"
        root_key = self.directory / "root.key"
        self.run_checked("roster", "sign", "--root-key", root_key, "--from", self.roster, "-o", next_roster, *options)
        self.run_checked("roster", "publish", self.directory, next_roster)
        self.roster = next_roster
