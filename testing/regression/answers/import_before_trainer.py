"""An own trainer must not get the held-out patients if the hospital imports its records before it sets `trainer`.

The labels are random, so a held-out AUC is 0.5. The control imports after `trainer` is set.
Needs bubblewrap, NumPy and safetensors.
"""

import re

import numpy
from own_federation import OwnFederation, format_row

from harness.scenario import log_message, require_condition, run_on_federation

PATIENT_COUNT = 1000
TRAINER = """import nareva, numpy

def train(task):
    patients = nareva.read_patients(task.records, "mrn")
    print("patient_count", len(patients))
    for (row,) in patients:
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


def import_records(federation, site_id, is_control):
    """The hospital's first node.toml has no trainer, as on a separate machine."""
    directory = federation.get_node_directory(site_id)
    config = federation.read_config(site_id)
    if not is_control:
        (directory / "node.toml").write_text(
            re.sub(r"(?m)^trainer\b.*\n|^\[trainer\b.*\n(?:[^\[].*\n|\n)*", "", config)
        )
        require_condition("train.py" not in federation.read_config(site_id), "node.toml has no trainer")
    result = federation.run_command("records", "import", directory)
    (directory / "node.toml").write_text(config)
    if site_id == federation.site_ids[0]:
        log_message(f"records import exited with {result.returncode}: {result.stdout}{result.stderr}")


def check_held_out(federation, is_control):
    labels = numpy.random.default_rng(1).integers(0, 2, 8 * PATIENT_COUNT)
    federation.write_trainer(TRAINER, {"w": numpy.zeros(len(labels), "f4")})
    exports = [
        [["mrn", "code", "died"], *([f"P{code}", code, labels[code]] for code in range(site, len(labels), 8))]
        for site in range(8)
    ]
    federation.create_with_trainer(exports, 'patient_id = "mrn"\nlabel = "died"\ncategorical = ["code"]', "8s")
    for site_id in federation.site_ids:
        import_records(federation, site_id, is_control)
    federation.join_task("evaluation-*", 0.05)
    log_message(federation.run_command("doctor", federation.get_node_directory(federation.site_ids[0])).stdout)
    federation.start_and_wait()
    federation.run_checked("resume", federation.directory)
    federation.require_version(2)
    trainer_log = (federation.get_data_directory(federation.site_ids[0]) / "trainer/round.log").read_text()
    patient_count = int(re.search(r"patient_count (\d+)", trainer_log)[1])
    rows, _ = federation.run_evaluation(2)
    require_condition(rows, "evaluate has a result")
    return (
        patient_count < PATIENT_COUNT and rows["auc"]["lower"] < 0.55,
        f"the trainer got {patient_count} of {PATIENT_COUNT} patients; held-out auc {format_row(rows['auc'])}",
    )


run_on_federation(OwnFederation, check_held_out)
