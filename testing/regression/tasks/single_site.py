"""Runs one site without servers, and reads the snapshot that it would train on."""

import csv
import json

from task_federation import TaskFederation

from harness.scenario import require_within

TABLES = (
    '[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nplanned_rounds = 5\n'
    '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["ward"]\nnumeric = ["creatinine"]\n'
)
SITE_ID = "north-site-0"


class SingleSite(TaskFederation):
    def create_site(self, text):
        self.create_from_exports([[["mrn", "ward", "creatinine", "readmitted"], [1, "a", 1, 0]]] * 8, TABLES)
        self.export_path = self.export_paths[0]
        self.export_path.write_text(text)
        self.site_directory = self.get_node_directory(SITE_ID)

    def get_snapshot_directory(self):
        return (self.get_data_directory(SITE_ID) / "records/current").resolve()

    def read_rows(self):
        with open(self.get_snapshot_directory() / "records.csv", newline="") as file:
            return list(csv.DictReader(file))

    def read_manifest(self):
        return json.loads((self.get_snapshot_directory() / "manifest.json").read_text())

    def count_loads(self):
        return self.read_log(SITE_ID).count(" records (")

    def start_site(self):
        self.start_processes(SITE_ID)
        require_within(self.count_loads, 120, "the site has loaded its records")

    def rename_export(self, text):
        load_count = self.count_loads()
        temporary_path = self.export_path.with_suffix(".new")
        temporary_path.write_text(text)
        temporary_path.rename(self.export_path)
        require_within(lambda: self.count_loads() > load_count, 120, "the site has loaded the renamed export")
