"""Patients whom a successful `records import` has withdrawn must not reach a task's trainer again."""

import json
import re
import struct
import time

from task_federation import TaskFederation, write_csv

from harness.scenario import log_message, require_within, run_on_federation

TABLES = """[model]
dimension = 4096
[privacy]
unit = "hospital"
share = 0.2
planned_rounds = 5
[records]
label = "readmitted"
categorical = ["ward"]"""
TASK = """id = "notes"
[model]
initial = "trainer/initial.safetensors"
optimizer = "averaging"
[privacy]
share = 0.5
planned_rounds = 100
[schedule]
period = "3s"
"""
TRAINER = """echo "$NAREVA_ROUND $(grep -Rh withdrawn "$NAREVA_RECORDS" | wc -l)" >> "$NAREVA_SITE.counts"
cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"
"""
RULE = """[tasks.notes]
share = 0.5
trainer = {{ command = ["/bin/sh", "train.sh"], directory = "{0}", trial_model = "{0}/initial.safetensors", sandbox = "none" }}
"""


def create_trainer(directory):
    directory.mkdir()
    (directory / "train.sh").write_text(TRAINER)
    header = json.dumps({"w": {"dtype": "F32", "shape": [400], "data_offsets": [0, 1600]}}).encode()
    (directory / "initial.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + bytes(1600))


def check_suspended_rule(federation, is_control):
    kept_rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(2000)]
    withdrawn_rows = [[900000 + row, "withdrawn", 1] for row in range(50)]
    federation.create_from_exports([kept_rows + withdrawn_rows] * 9, TABLES)
    trainer_directory = federation.work_directory / "trainer"
    create_trainer(trainer_directory)
    federation.update_policy(*federation.site_ids, training_duration="2s")
    site_id = federation.site_ids[0]
    node_directory = federation.get_node_directory(site_id)
    policy_without_rule = (node_directory / "policy.toml").read_text()
    policy_with_rule = policy_without_rule + RULE.format(trainer_directory)
    for each in federation.site_ids:
        (federation.get_node_directory(each) / "policy.toml").write_text(policy_with_rule)
    federation.start_and_wait()
    federation.run_checked("task", "close", federation.directory, "main")
    federation.run_checked("resume", federation.directory)
    federation.run_checked("task", "add", federation.directory, federation.write_file("notes.toml", TASK))
    require_within(lambda: federation.list_releases(site_id, "notes"), 180, "the site's first release", 1)

    # The hospital leaves the task, withdraws 50 patients, and joins again. The control keeps the rule.
    if not is_control:
        (node_directory / "policy.toml").write_text(policy_without_rule)
    export_path = federation.work_directory / "export-without-withdrawn.csv"
    write_csv(export_path, kept_rows)
    log_message(federation.run_checked("records", "import", node_directory, export_path))
    time.sleep(5)
    last_round = federation.list_releases(site_id, "notes")[-1]["round"]
    (node_directory / "policy.toml").write_text(policy_with_rule)

    def find_later_rounds():
        rounds = [each["round"] for each in federation.list_releases(site_id, "notes") if each["round"] > last_round]
        return rounds if len(rounds) >= 2 else None

    paid_rounds = require_within(find_later_rounds, 120, "2 releases after the import", 1)
    counts = dict(re.findall(r"(\d+) (\d+)", (trainer_directory / f"{site_id}.counts").read_text()))
    paid_counts = {number: int(counts[str(number)]) for number in paid_rounds}
    return not any(
        paid_counts.values()
    ), f"withdrawn rows that the trainer read, by paid round after the import: {paid_counts}"


run_on_federation(TaskFederation, check_suspended_rule)
