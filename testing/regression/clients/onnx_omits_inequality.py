"""The ONNX export must give the scores of `model predict` for the records that it was exported for.

8 sites train on a laboratory value whose detection limit is written as `<0.01`.
The control writes those cells as `0.005`, in the sites' records and in the scored file.
"""

import random

import numpy as np
import onnxruntime

from harness.commands import (
    IS_CONTROL,
    compute_probability,
    get_latest_version,
    parse_csv,
    run_check,
    run_federation,
    run_nareva,
    write_csv,
    write_federation,
)
from harness.scenario import require_within

ROUND_COUNT = 6
TABLES = f"""[privacy]
unit = "patient"
planned_rounds = {ROUND_COUNT}
min_sites = 8
[model]
dimension = 300000
[records]
patient_id = "mrn"
label = "died"
categorical = ["ward"]
numeric = ["troponin"]
"""


def write_records(path, seed, row_count):
    generator = random.Random(seed)
    rows = []
    for index in range(row_count):
        ward = generator.randrange(4)
        is_detected = generator.random() < 0.5
        value = round(0.01 + generator.expovariate(30), 2)
        log_odds = 0.2 * ward + (-2 + 5 * value if is_detected else -3.2)
        cell = value if is_detected else "0.005" if IS_CONTROL else "<0.01"
        rows.append([f"P{seed}x{index}", f"ward{ward}", cell, int(generator.random() < compute_probability(log_odds))])
    write_csv(path, [["mrn", "ward", "troponin", "died"], *rows])
    return rows


def check_export():
    for index in range(8):
        write_records(f"site-{index}.csv", index, 10000)
    rows = write_records("today.csv", 100, 4000)
    write_federation(TABLES, [f'{{ csv = "site-{index}.csv" }}' for index in range(8)])
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT, 400, "the last version")
        run_nareva("model", "get", "federation", "-o", "model.safetensors")
    export = run_nareva("model", "export", "model.safetensors", "today.csv", "-o", "model.onnx")
    print(export.stdout + export.stderr)
    predictions = parse_csv(run_nareva("model", "predict", "model.safetensors", "today.csv").stdout)
    expected = np.array([float(row["probability"]) for row in predictions])
    session = onnxruntime.InferenceSession("model.onnx")
    print("inputs:", [(each.name, each.type) for each in session.get_inputs()])
    # docs/reference/model.md: `<0.01` counts as its limit.
    numbers = np.array([[float(str(row[2]).lstrip("<"))] for row in rows])
    wards = np.array([[row[1]] for row in rows], object)
    inputs = {"ward": wards, "troponin": numbers}
    if "troponin_comparator" in [each.name for each in session.get_inputs()]:
        inputs["troponin_comparator"] = np.array([["<" if row[2] == "<0.01" else ""] for row in rows], object)
    actual = session.run(["probability"], inputs)[0][:, 0]
    is_wrong = np.abs(actual - expected) > 1e-5
    is_undetected = numbers[:, 0] < 0.01 if IS_CONTROL else np.array([row[2] == "<0.01" for row in rows])
    return not is_wrong.any(), (
        f"{is_wrong.sum()} of {len(rows)} ONNX scores differ from predict; the mean risk below the detection limit is"
        f" {actual[is_undetected].mean():.4f} in ONNX, {expected[is_undetected].mean():.4f} in predict, and the observed"
        f" rate is {np.array([row[3] for row in rows])[is_undetected].mean():.4f}"
    )


run_check(check_export)
