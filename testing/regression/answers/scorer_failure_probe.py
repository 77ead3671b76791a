"""One patient's cells must not decide whether a site declines an evaluation at no cost. Needs NumPy and safetensors.

One patient of north-site-0 has the lactate "hemolyzed", for which the scorer's float() raises. A baseline model
declares `hiv_code` numeric, which removes that patient's row if its cell is not empty.
The control has the same float() inside nareva.run_patient_scorer.
"""

import json
import sys

import numpy
from answer_federation import AnswerFederation
from safetensors.numpy import save_file

from harness.scenario import log_message, require_within, run_on_federation

TRAINER = """import csv, os
import nareva, numpy
from safetensors.numpy import save_file

if not nareva.is_scoring():
    nareva.run_patient_trainer(lambda task: [{"w": numpy.ones(16, "f4")}])
elif os.environ["IS_ISOLATED"] == "True":
    nareva.run_patient_scorer(lambda task: nareva.Scoring(lambda rows: [float(row["lactate"]) for row in rows]))
else:
    scores = [float(row["lactate"]) for row in csv.DictReader(open(os.environ["NAREVA_RECORDS"]))]
    save_file({"log_odds": numpy.array(scores)}, os.environ["NAREVA_OUTPUT"], {"patient_scores": "true"})
"""


def write_baseline(path, column):
    records = {"encoding": 5, "label": "died", "patient_id": "mrn", "numeric": [column]}
    metadata = {
        "nareva.model": json.dumps({"federation": "check", "privacy": "public", "records": records}),
        "number_knots": json.dumps({column.replace("_", ""): [0]}),
    }
    save_file({"weights": numpy.full(4096, 0.01, "f4")}, path, metadata)


def probe_column(federation, column):
    """Returns the sites that declined, and the release count of north-site-0."""
    task_id = f"evaluation-{column.replace('_', '-')}"
    baseline = federation.work_directory / f"{column}.safetensors"
    write_baseline(baseline, column)
    options = ("--against", baseline, "--all-records", "--share", 0.001, "--id", task_id, "--yes")
    process = federation.start_command(task_id, "evaluate", federation.directory, 0, *options)
    require_within(
        lambda: process.poll() is not None or "at sites" in federation.read_log(task_id), 240, f"{task_id} has a round"
    )
    rounds = federation.get_status()["groups"][1]["recent_rounds"]
    log_message(federation.read_log(task_id)[-700:], json.dumps(rounds))
    federation.kill_processes(task_id)
    federation.run_checked("task", "close", federation.directory, task_id)
    releases = [each for each in federation.read_ledger("north-site-0")["releases"] if each["task"] == task_id]
    return max(rounds, key=lambda each: each["round"])["refused_children"], len(releases)


def check_declines(federation, is_control):
    (federation.work_directory / "trainer").mkdir()
    (federation.work_directory / "trainer/train.py").write_text(TRAINER)
    save_file({"w": numpy.zeros(16, "f4")}, federation.work_directory / "initial.safetensors")
    rows = [["mrn", "lactate", "hiv_code", "cancer_code", "died"]]
    rows += [[f"P{index}", index % 5, "", "", index % 2] for index in range(20)]
    tables = f"""[model]
initial = "initial.safetensors"
server_rate = 0.01
[privacy]
unit = "patient"
share = 0.5
planned_rounds = 4
[records]
patient_id = "mrn"
label = "died"
categorical = ["lactate"]
[trainer]
command = [{json.dumps(sys.executable)}, "-B", "train.py"]
directory = "trainer"
sandbox = "none"
[trainer.environment]
PYTHONPATH = {json.dumps(str(federation.product / "clients/python/src"))}
OPENBLAS_NUM_THREADS = "1"
IS_ISOLATED = "{is_control}"
"""
    exports = [[*rows, ["P777", "hemolyzed", "B20", "", 0]], *[rows] * 7]
    federation.create_from_exports(exports, tables, 'period = "0s"\nstart_paused = true')
    federation.update_policy(*federation.site_ids, trust_trainer_clipping=True, training_duration="12s")
    federation.join_task("evaluation-*", 0.001)
    federation.start_and_wait()
    outcomes = {column: probe_column(federation, column) for column in ("hiv_code", "cancer_code")}
    return outcomes["hiv_code"] == outcomes[
        "cancer_code"
    ], f"(declines, releases of north-site-0) by column: {outcomes}"


run_on_federation(AnswerFederation, check_declines, 900)
