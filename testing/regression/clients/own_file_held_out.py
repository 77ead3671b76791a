"""`evaluate` of an own model's downloaded file must not count the patients who trained it as held out.

The task `monthly` holds out 5% of the patients, and `main` the default 10%. The labels are random, so a held-out
AUC is 0.5. In the control both hold out 10%. Needs bubblewrap, NumPy and safetensors.
"""

import json

import numpy
from own_federation import OwnFederation, format_row

from harness.scenario import require_condition, run_on_federation

PATIENT_COUNT = 1500
RECORDS = 'patient_id = "mrn"\nlabel = "died"\ncategorical = ["code"]'
TRAINER = """import nareva, numpy

def train(task):
    for (row,) in nareva.read_patients(task.records, "mrn"):
        update = numpy.zeros_like(task.weights["w"])
        update[int(row["code"])] = 2 * int(row["died"]) - 1
        yield {"w": update}

def prepare_scoring(task):
    return nareva.Scoring(lambda rows: [task.weights["w"][int(row["code"])] for row in rows])

if nareva.is_scoring():
    nareva.run_patient_scorer(prepare_scoring)
else:
    nareva.run_patient_trainer(train)
"""


def check_held_out(federation, is_control):
    labels = numpy.random.default_rng(1).integers(0, 2, 8 * PATIENT_COUNT)
    federation.write_trainer(TRAINER, {"w": numpy.zeros(len(labels), "f4")})
    exports = [
        [["mrn", "code", "died"], *([f"P{code}", code, labels[code]] for code in range(site, len(labels), 8))]
        for site in range(8)
    ]
    federation.create_with_trainer(exports, RECORDS, "8s")
    federation.join_task("evaluation-*", 0.05)
    trial_model = json.dumps(str(federation.work_directory / "initial.safetensors"))
    federation.append_policy(
        f"[tasks.monthly]\nshare = 0.2\n[tasks.monthly.trainer]\ntrial_model = {trial_model}\n{federation.format_trainer_keys()}"
    )
    federation.start_and_wait()
    task_file = federation.write_file(
        "monthly.toml",
        'id = "monthly"\n[model]\ninitial = "initial.safetensors"\nclip_norm = 1\nserver_rate = 8\n'
        f"[privacy]\nshare = 0.2\nplanned_rounds = 1\n[records]\n{RECORDS}\n"
        f"[records.evaluation]\nheld_out_fraction = {0.1 if is_control else 0.05}\n",
    )
    federation.run_checked("task", "add", federation.directory, task_file)
    federation.run_checked("task", "pause", federation.directory, "main")
    federation.run_checked("resume", federation.directory)
    federation.wait_for_task_end("monthly", 150)
    version_rows, _ = federation.run_evaluation("monthly:1")
    require_condition(version_rows, "the version's evaluation has a result")
    file_rows, messages = federation.run_evaluation(federation.download_model("monthly"))
    if file_rows is None:
        return "held" in messages, f"the file is refused: {messages}"
    summary = "; ".join(
        f"{name}: records {format_row(rows['records'])}, auc {format_row(rows['auc'])}"
        for name, rows in (("monthly:1", version_rows), ("its file", file_rows))
    )
    return file_rows["auc"]["lower"] < 0.55, summary


run_on_federation(OwnFederation, check_held_out)
