"""The ONNX export must give the scores of `model predict` for the same model, records and declaration.

The control has the same records after the declared spellings are replaced by empty cells.
With --variant trailing_separators, each row ends with a declared extra separator instead.
"""

import random
import sys
from pathlib import Path

import numpy as np
import onnxruntime

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_model

DECLARATION = """trailing_separators = true
[columns]
payer = { missing = ["Unknown"] }
sodium = { missing = ["hemolyzed"] }
"""
HAS_TRAILING_SEPARATORS = "trailing_separators" in sys.argv
ROW_COUNT = 1000


def create_rows():
    generator = random.Random(1)
    rows = [
        [
            f"A{index}",
            generator.choice(["Medicare", "Medicaid", "Private", "Unknown"]),
            f"D{generator.randrange(600)}",
            "hemolyzed" if generator.random() < 0.04 else generator.randrange(125, 150),
        ]
        for index in range(ROW_COUNT)
    ]
    if IS_CONTROL or HAS_TRAILING_SEPARATORS:
        rows = [["" if cell in ("Unknown", "hemolyzed") else cell for cell in row] for row in rows]
    return rows


def check_export():
    rows = create_rows()
    suffix = [""] if HAS_TRAILING_SEPARATORS and not IS_CONTROL else []
    records = {"encoding": 5, "label": "readmitted", "categorical": ["payer", "diagnosis"], "numeric": ["sodium"]}
    write_model("model.safetensors", records)
    write_csv("today.csv", [["mrn", "payer", "diagnosis", "sodium"], *(row + suffix for row in rows)])
    Path("records.toml").write_text(DECLARATION)
    inputs = ("model.safetensors", "today.csv", "--declaration", "records.toml")
    expected = np.array(
        [float(row["probability"]) for row in parse_csv(run_nareva("model", "predict", *inputs).stdout)]
    )
    export = run_nareva("model", "export", *inputs, "-o", "model.onnx", check=False)
    print(export.stdout + export.stderr)
    if export.returncode:
        return False, f"predict scored {len(expected)} rows, but export exited with {export.returncode}"
    actual = onnxruntime.InferenceSession("model.onnx").run(
        ["probability"],
        {
            "payer": np.array([[row[1]] for row in rows], object),
            "diagnosis": np.array([[row[2]] for row in rows], object),
            "sodium": np.array([[row[3] if isinstance(row[3], int) else np.nan] for row in rows], np.float64),
        },
    )[0][:, 0]
    errors = np.abs(actual - expected)
    wrong_rows = [row for row, error in zip(rows, errors, strict=True) if error > 1e-5]
    return not wrong_rows, (
        f"{len(wrong_rows)} of {ROW_COUNT} ONNX scores differ from predict, by up to {errors.max():.4f};"
        f" {sum(row[1] != 'Unknown' for row in wrong_rows)} of them have a known payer, and lack their diagnosis"
    )


run_check(check_export)
