"""A scorer that only reads a file, which it opened before the first patient, must give each patient's own score.

The model selects the format of the lookup table: a binary file, or a NumPy archive. The control reads the same
files into memory first. Needs bubblewrap, NumPy, safetensors and at least 3 cores.
"""

import numpy
from own_federation import OwnFederation, compute_auc, covers_value, format_row
from safetensors.numpy import save_file

from harness.scenario import require_condition, run_on_federation

CODE_COUNT = 300
TRAINER = """import io, nareva, numpy

def open_table(name):
    return io.BytesIO(open(name, "rb").read()) if IS_CONTROL else open(name, "rb")

def prepare_scoring(task):
    if task.weights["w"][0]:
        archive = numpy.load(open_table("embeddings.npz"))
        read_embedding = lambda code: archive[f"c{code}"]
    else:
        table = open_table("embeddings.bin")
        def read_embedding(code):
            table.seek(code * 8192)
            return numpy.frombuffer(table.read(8192), "f4")
    return nareva.Scoring(lambda rows: [read_embedding(int(row["code"]))[0] for row in rows])

if nareva.is_scoring():
    nareva.run_patient_scorer(prepare_scoring)
else:
    nareva.run_patient_trainer(lambda task: [{"w": numpy.ones(16, "f4")}])
"""


def check_scores(federation, is_control):
    generator = numpy.random.default_rng(1)
    log_odds = generator.normal(-1, 3, CODE_COUNT).astype("f4")
    codes = generator.integers(0, CODE_COUNT, (8, 1000))
    labels = (generator.random(codes.shape) < 1 / (1 + numpy.exp(-log_odds[codes]))).astype(int)
    federation.write_trainer(f"IS_CONTROL = {is_control}\n{TRAINER}", {"w": numpy.zeros(16, "f4")})
    log_odds.repeat(2048).tofile(federation.trainer_directory / "embeddings.bin")
    embeddings = {f"c{code}": numpy.full(64, value) for code, value in enumerate(log_odds)}
    numpy.savez(federation.trainer_directory / "embeddings.npz", **embeddings)
    save_file({"w": numpy.ones(16, "f4")}, federation.work_directory / "archive.safetensors")
    exports = [
        [["mrn", "code", "died"], *([f"P{site}-{row}", codes[site, row], labels[site, row]] for row in range(1000))]
        for site in range(8)
    ]
    federation.create_with_trainer(exports, 'patient_id = "mrn"\nlabel = "died"\ncategorical = ["code"]', "25s")
    federation.join_task("evaluation-*", 0.05)
    federation.start_and_wait()
    expected_auc = compute_auc(log_odds[codes].ravel(), labels.ravel())
    holds, lines = True, [f"expected 8000 records and auc {expected_auc:.4f}"]
    for name, model in (("binary file", 0), ("npz", "archive.safetensors")):
        rows, _ = federation.run_evaluation(model, "--all-records")
        require_condition(rows, "evaluate has a result")
        holds &= covers_value(rows["auc"], expected_auc) and covers_value(rows["records"], codes.size)
        lines.append(f"{name}: records {format_row(rows['records'])}, auc {format_row(rows['auc'])}")
    return holds, "; ".join(lines)


run_on_federation(OwnFederation, check_scores)
