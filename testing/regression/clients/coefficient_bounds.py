"""The coefficient table, applied as docs/reference/model.md says, must reproduce `model predict`."""

import math
import re
from pathlib import Path

from harness.commands import IS_CONTROL, compute_probability, parse_csv, run_check, run_nareva, write_csv, write_model


def compute_table_probability(table, value):
    log_odds = 0.0
    for row in table:
        coefficient = float(row["coefficient"])
        if row["kind"] == "intercept":
            log_odds += coefficient
        elif row["kind"] == "logarithm":
            log_odds += coefficient * math.log1p(value)
        elif row["kind"] == "bin":
            lower, upper = map(float, re.search(r"\[([^,]+), ([^)]+)\)", row["feature"]).groups())
            log_odds += coefficient * (lower <= value < upper)
    return compute_probability(log_odds)


def check_table():
    values = [value for value in range(40, 601) if not (IS_CONTROL and value in (181, 362))]
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["glucose"]})
    write_csv("today.csv", [["mrn", "glucose"], *enumerate(values)])
    run_nareva("model", "export", "model.safetensors", "today.csv", "-o", "table.csv")
    table = parse_csv(Path("table.csv").read_text())
    scores = parse_csv(run_nareva("model", "predict", "model.safetensors", "today.csv", "--explain", 1).stdout)
    differences = []
    for value, score in zip(values, scores, strict=True):
        probability = compute_table_probability(table, value)
        if abs(probability - float(score["probability"])) > 1e-5:
            differences.append(
                f"glucose {value}: table {probability:.4f}, predict {float(score['probability']):.4f}, "
                f"explained as {score['feature_1']!r}"
            )
    return not differences, "; ".join([f"{len(differences)} of {len(values)} values differ", *differences])


run_check(check_table)
