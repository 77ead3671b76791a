"""The federation of the cases of backups and restores."""

import hashlib
import time

from harness.federation import BaseFederation
from harness.scenario import require_condition, wait_until

ARTIFACT_NAMES = [
    "record",
    "weights",
    "optimizer_state",
    "aggregate",
    "key_sum",
    "manifest",
    "approvals",
    "roster",
]


def build_toml(
    regions=("north",),
    regional_replicas=1,
    national_replicas=3,
    site_count=8,
    dimension=4096,
    period="2s",
    deadline="60s",
    planned_rounds=2000,
    schedule="",
    privacy="",
):
    text = f"""name = "trial"
record_count = 500
[model]
dimension = {dimension}
[privacy]
epsilon = 50
planned_rounds = {planned_rounds}
min_sites = 8
{privacy}
[schedule]
period = "{period}"
deadline = "{deadline}"
grace = "20s"
{schedule}
[national]
replicas = {national_replicas}
"""
    for region in regions:
        text += f'[[regions]]\nid = "{region}"\nreplicas = {regional_replicas}\nsites = {site_count}\n'
    return text


class Federation(BaseFederation):
    def get_status(self):
        return super().get_status("--timeout", "5")

    def pause_training(self):
        """Pauses, waits until the last round has ended in every group with a leader, and returns the latest version."""
        self.run_checked("pause", self.directory)
        require_condition(
            wait_until(
                lambda: all(group["phase"] == "ended" for group in self.get_status()["groups"] if group["leader"]), 120
            ),
            "the last round did not end within 120 s",
        )
        time.sleep(2)
        return self.get_latest_number()

    def hash_history(self, last_version, node_id="national-0"):
        """Maps each file's path to its SHA-256, or to the HTTP status if that is not 200."""
        hashes = {}
        for version in range(last_version + 1):
            for name in ARTIFACT_NAMES:
                status, body = self.fetch_path(f"{version}/{name}", node_id)
                hashes[f"{version}/{name}"] = hashlib.sha256(body).hexdigest() if status == 200 else status
        return hashes


def describe_result(result):
    lines = [
        line
        for line in (result.stdout + result.stderr).splitlines()
        if "incubator" not in line and "MacAddressUtil" not in line
    ]
    return f"exit {result.returncode}: " + " | ".join(lines)[:700]
