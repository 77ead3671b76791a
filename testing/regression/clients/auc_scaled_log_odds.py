"""The AUC interval of an own model must cover its AUC whatever the scale of its log-odds.

Three files rank the patients identically: an overconfident model, one that has barely left its intercept, and
(only in the control) a calibrated one. Needs bubblewrap, NumPy and safetensors.
"""

import numpy
from own_federation import OwnFederation, compute_auc, covers_value, format_row
from safetensors.numpy import save_file

from harness.scenario import require_condition, run_on_federation

TRAINER = """import nareva, numpy

def prepare_scoring(task):
    slope, intercept = map(float, task.weights["w"][:2])
    return nareva.Scoring(lambda rows: [slope * float(row["x"]) + intercept for row in rows])

if nareva.is_scoring():
    nareva.run_patient_scorer(prepare_scoring)
else:
    nareva.run_patient_trainer(lambda task: [{"w": numpy.ones(16, "f4")}])
"""


def check_coverage(federation, is_control):
    generator = numpy.random.default_rng(1)
    values = generator.normal(size=(8, 800)).round(4)
    labels = (generator.random(values.shape) < 1 / (1 + numpy.exp(3 - 2 * values))).astype(int)
    federation.write_trainer(TRAINER, {"w": numpy.zeros(16, "f4")})
    exports = [
        [["mrn", "x", "died"], *([f"P{site}-{row}", values[site, row], labels[site, row]] for row in range(800))]
        for site in range(8)
    ]
    federation.create_with_trainer(exports, 'patient_id = "mrn"\nlabel = "died"\nnumeric = ["x"]', "20s")
    federation.join_task("evaluation-*", 0.05)
    federation.start_and_wait()
    expected_auc = compute_auc(values.ravel(), labels.ravel())
    holds, lines = True, [f"expected auc {expected_auc:.4f}"]
    for slope, intercept in [(2, -3)] if is_control else [(40, -60), (0.004, -2)]:
        path = federation.work_directory / f"slope-{slope}.safetensors"
        save_file({"w": numpy.array([slope, intercept] + [0] * 14, "f4")}, path)
        rows, _ = federation.run_evaluation(path, "--all-records")
        require_condition(rows, "evaluate has a result")
        holds &= rows["auc"]["estimate"] is None or covers_value(rows["auc"], expected_auc)
        lines.append(f"{slope} x + {intercept}: {format_row(rows['auc'])}")
    return holds, "; ".join(lines)


run_on_federation(OwnFederation, check_coverage)
