"""A patient-unit federation of 8 sites with a sandboxed Python trainer, and so little noise that errors show."""

import json
import sys

import numpy
from answer_federation import AnswerFederation
from safetensors.numpy import save_file

from harness.scenario import log_message


def compute_auc(scores, labels):
    scores, labels = numpy.asarray(scores), numpy.asarray(labels)
    negatives = numpy.sort(scores[labels == 0])
    positives = scores[labels == 1]
    ranks = numpy.searchsorted(negatives, positives) + numpy.searchsorted(negatives, positives, "right")
    return float(ranks.mean() / (2 * len(negatives)))


def covers_value(row, value):
    return row["lower"] is not None and row["lower"] <= value <= row["upper"]


def format_row(row):
    return f"{row['estimate']} ({row['lower']} to {row['upper']})"


class OwnFederation(AnswerFederation):
    def write_trainer(self, source, weights):
        self.trainer_directory = self.work_directory / "trainer"
        self.trainer_directory.mkdir()
        (self.trainer_directory / "train.py").write_text(source)
        save_file(weights, self.work_directory / "initial.safetensors")

    def format_trainer_keys(self):
        package = str(self.product / "clients/python/src")
        return (
            f"command = {json.dumps([sys.executable, '-B', 'train.py'])}\n"
            f"directory = {json.dumps(str(self.trainer_directory))}\n"
            f"read_paths = {json.dumps(sorted({sys.prefix, sys.base_prefix, package}))}\n"
            f'environment = {{ PYTHONPATH = {json.dumps(package)}, OPENBLAS_NUM_THREADS = "1" }}\n'
        )

    def create_with_trainer(self, exports, records, training_duration="12s"):
        tables = (
            '[model]\ninitial = "initial.safetensors"\nclip_norm = 1\nserver_rate = 8\n'
            '[privacy]\nunit = "patient"\nepsilon = 1000\nshare = 0.2\nplanned_rounds = 2\n'
            f"[trainer]\n{self.format_trainer_keys()}[records]\n{records}\n"
        )
        self.create_from_exports(exports, tables, 'period = "0s"\nstart_paused = true')
        self.update_policy(*self.site_ids, trust_trainer_clipping=True, training_duration=training_duration)

    def append_policy(self, text):
        for site_id in self.site_ids:
            with open(self.get_node_directory(site_id) / "policy.toml", "a") as policy:
                policy.write("\n" + text.replace("SITE_INDEX", site_id.rsplit("-", 1)[1]))

    def run_evaluation(self, *options):
        """Returns the rows of the group `all` by statistic, and the notes with the standard error."""
        result = self.run_command(
            "evaluate", self.directory, *options, "--record-limit", 1, "--share", 0.05, "--yes", "--json", timeout_s=200
        )
        if result.returncode:
            log_message(f"evaluate exited with {result.returncode}: {result.stderr}")
            return None, result.stderr
        output = json.loads(result.stdout)
        rows = {row["statistic"]: row for row in output["rows"] if row["group"] == "all"}
        log_message(
            options, output["site_count"], output["notes"], {name: format_row(row) for name, row in rows.items()}
        )
        return rows, " ".join(output["notes"]) + result.stderr
