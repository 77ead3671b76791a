"""The federation of the cases of sites and records."""

import array
import json

from harness.federation import BaseFederation
from harness.scenario import require_condition

MASK_64 = (1 << 64) - 1


def combine_hash(prefix, text):
    """Returns the product's feature hash of `text` under `prefix`."""
    for value in [len(text), *map(ord, text)]:
        bits = (prefix + (value + 1) * 0x9E3779B97F4A7C15) & MASK_64
        bits = ((bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9) & MASK_64
        bits = ((bits ^ (bits >> 27)) * 0x94D049BB133111EB) & MASK_64
        prefix = bits ^ (bits >> 31)
    return prefix


def compute_feature_index(column, category, dimension):
    """Returns the index of a category in a histogram round. Both names must be in lower case."""
    return 1 + (combine_hash(combine_hash(0, column), category) * (dimension - 1) >> 64) * 3 // 8


class Federation(BaseFederation):
    shares_cores = True
    roster_version = 1

    def start_servers(self):
        self.start_processes(*self.list_servers())

    def get_bytes(self, path):
        status, body = self.fetch_path(path)
        require_condition(status == 200, f"{path} answered {status}")
        return body

    def get_version(self, version):
        return json.loads(self.get_bytes(str(version)))

    def get_aggregate(self, version):
        content = self.get_bytes(f"{version}/aggregate")
        return array.array("i", content[8 + int.from_bytes(content[:8], "little") :])

    def publish_roster(self, *options):
        self.roster_version += 1
        next_roster = self.work_directory / f"roster-{self.roster_version}"
        self.run_checked(
            "roster",
            "sign",
            "--root-key",
            self.directory / "root.key",
            "--from",
            self.roster,
            "-o",
            next_roster,
            *options,
        )
        self.run_checked("roster", "publish", self.directory, next_roster)
        self.roster = next_roster
