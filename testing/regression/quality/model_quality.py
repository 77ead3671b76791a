"""Compares `nareva simulate` with pooled scikit-learn logistic regression on generated records.

Usage: model_quality.py NAREVA OUTPUT_DIRECTORY CASE... [--rounds N] [--epsilon E] [--runs N]
Exits with 1 if the final AUC is over 0.01 below the reference, the calibration slope is outside
[0.8, 1.25], or the mean predicted risk is outside [0.85, 1.15] of the observed rate.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.optimize import brentq
from scipy.special import expit
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

ROW_COUNT = 200_000
SITE_COUNT = 8
HELD_OUT_FRACTION = 0.2


def add_labels(random, table, logits, rate):
    intercept = brentq(lambda value: expit(logits + value).mean() - rate, -40, 40)
    return table.assign(label=(random.random(len(table)) < expit(logits + intercept)).astype(int))


def create_table(values):
    return pd.DataFrame(values, columns=[f"x{index}" for index in range(values.shape[1])])


def generate_vitals(random, is_standardized=False):
    """Measurements in clinical units, whose deviation is small relative to their mean."""
    moments = {
        "sodium": (139, 4),
        "ph": (7.39, 0.06),
        "temperature": (37, 0.7),
        "spo2": (95, 2),
        "chloride": (103, 4),
        "calcium": (9.3, 0.5),
    }
    scores = random.normal(size=(ROW_COUNT, len(moments)))
    table = pd.DataFrame(
        {
            name: scores[:, index] if is_standardized else mean + deviation * scores[:, index]
            for index, (name, (mean, deviation)) in enumerate(moments.items())
        }
    )
    table["prior_admissions"] = random.poisson(1, ROW_COUNT)
    logits = scores @ [-0.4, -0.4, 0.4, -0.4, 0.1, -0.1] + 0.3 * table.prior_admissions
    return add_labels(random, table.round(2), logits, 0.12)


def generate_vitals_standardized(random):
    return generate_vitals(random, is_standardized=True)


def generate_rare_outcome(random):
    """A rate of 0.5%, with 5 risk factors of prevalence 1% and odds ratio 20."""
    flags = random.random((ROW_COUNT, 5)) < 0.01
    table = create_table(np.where(flags, "present", "absent"))
    table["age"] = random.integers(20, 95, ROW_COUNT)
    return add_labels(random, table, 3 * flags.sum(1) + 0.03 * table.age, 0.005)


def generate_many_panels(random, panel_count=24, panel_size=8):
    """Independent laboratory panels; the cells of one panel are correlated and missing together."""
    columns, logits = [], np.zeros(ROW_COUNT)
    for _ in range(panel_count):
        factor = random.normal(size=ROW_COUNT)
        is_ordered = random.random(ROW_COUNT) < random.uniform(0.1, 0.6)
        logits += is_ordered * (random.normal(0.1, 0.2) + random.normal(0, 0.3) * factor)
        for _ in range(panel_size):
            values = np.exp(random.uniform(1, 4) + 0.45 * factor + 0.2 * random.normal(size=ROW_COUNT))
            columns.append(np.where(is_ordered, values.round(1), np.nan))
    return add_labels(random, create_table(np.column_stack(columns)), logits, 0.1)


def generate_control(random):
    table = create_table(random.choice(list("abcd"), (ROW_COUNT, 6)))
    return add_labels(random, table, 0.6 * (table == "a").sum(axis=1), 0.12)


def generate_other_units(random):
    scores = random.normal(size=(ROW_COUNT, 6))
    values = scores * [3e6, 2e-11, 4, 900, 0.004, 3] + [1.7e9, 1.5e-10, -2, 101_325, 1.015, 2015]
    return add_labels(random, create_table(values).round({"x5": 0}), scores @ [0.3, -0.4, 0.4, 0.3, -0.4, 0.2], 0.1)


def generate_u_shaped(random):
    z = random.normal(size=(ROW_COUNT, 5))
    logits = 0.3 * z[:, 0] ** 2 + 0.7 * abs(z[:, 1] - 0.5) + 1.0 * (z[:, 2] < -1.3) + 0.3 * z[:, 3]
    return add_labels(random, create_table((z * [0.5, 4, 2, 15, 1] + [4.2, 139, 95, 60, 7]).round(1)), logits, 0.1)


def generate_heavy_tails(random):
    """Costs, stays, a column with the placeholder 9999, a mostly zero dose and a rare flag."""
    cost, stay = random.pareto(0.8, ROW_COUNT), random.lognormal(1, 1, ROW_COUNT)
    score, flag = random.standard_t(2, ROW_COUNT), random.random(ROW_COUNT) < 0.004
    dose = random.exponential(50, ROW_COUNT) * (random.random(ROW_COUNT) < 0.03)
    table = create_table(np.c_[cost, stay, np.where(random.random(ROW_COUNT) < 0.02, 9999, score), dose, flag])
    logits = 0.3 * np.log1p(cost) + 0.06 * stay + 0.3 * score.clip(-4, 4) + dose / 60 + 2 * flag
    return add_labels(random, table, logits, 0.1)


def generate_repeat_patients(random):
    """Up to 150 rows for each patient. Frequent patients have a higher risk."""
    sizes = random.zipf(2.2, ROW_COUNT // 3).clip(1, 150)
    ids, visits = np.repeat(np.arange(len(sizes)), sizes), np.concatenate([np.arange(size) for size in sizes])
    scores, frailty = random.normal(size=(len(ids), 4)), random.normal(0, 0.7, len(sizes)) + 0.3 * np.log(sizes)
    table = create_table(scores).assign(visits=visits, mrn=ids)
    return add_labels(random, table, scores @ [0.4, -0.3, 0.2, 0] + frailty[ids], 0.1)


def generate_nearly_separable(random):
    scores = random.normal(size=(ROW_COUNT, 4))
    return add_labels(random, create_table(scores.round(3)), scores @ [6, -4, 3, 0], 0.1)


def generate_many_categories(random):
    """Two columns of 3,000 categories with Zipf frequencies."""
    codes = (3000 ** random.random((ROW_COUNT, 2))).astype(int)
    table = create_table(np.char.add("c", codes.astype(str)))
    table["age"] = random.normal(60, 15, ROW_COUNT).round()
    return add_labels(random, table, random.laplace(0, 0.3, 3000)[codes].sum(1) + 0.02 * table.age, 0.1)


def write_federation(table, directory, arguments, random):
    if "mrn" not in table:
        table.insert(0, "mrn", np.arange(1, len(table) + 1))
    id_count = table.mrn.max() + 1
    sites = (
        table.pop("site").to_numpy() if "site" in table else random.integers(arguments.sites, size=id_count)[table.mrn]
    )
    is_held_out = (random.random(id_count) < HELD_OUT_FRACTION)[table.mrn]
    features = table.columns.drop(["mrn", "label"])
    numeric = [name for name in features if pd.api.types.is_numeric_dtype(table[name])]
    categorical = [name for name in features if name not in numeric]
    if not (directory / "held-out.csv").exists():
        for index in range(arguments.sites):
            table[(sites == index) & ~is_held_out].to_csv(directory / f"site-{index}.csv", index=False)
        table[is_held_out].to_csv(directory / "held-out.csv", index=False)
    site_list = ", ".join(f'{{ csv = "site-{index}.csv" }}' for index in range(arguments.sites))
    (directory / "federation.toml").write_text(
        f'name = "case"\n[privacy]\nunit = "{arguments.unit}"\nepsilon = {arguments.epsilon}\n'
        f"planned_rounds = {arguments.rounds}\n[model]\ndimension = {arguments.dimension}\n"
        f'[schedule]\nperiod = "0s"\nmax_rounds = {arguments.rounds}\n'
        f'[records]\npatient_id = "mrn"\nlabel = "label"\nnumeric = {json.dumps(numeric)}\n'
        f'categorical = {json.dumps(categorical)}\n[[regions]]\nid = "north"\nsites = [{site_list}]\n'
    )
    transformer = make_column_transformer(
        (make_pipeline(SimpleImputer(add_indicator=True), StandardScaler()), numeric),
        (OneHotEncoder(handle_unknown="ignore"), categorical),
    )
    model = make_pipeline(transformer, LogisticRegression(max_iter=300))
    model.fit(table[~is_held_out], table.label[~is_held_out])
    return roc_auc_score(table.label[is_held_out], model.predict_proba(table[is_held_out])[:, 1])


def main():
    global ROW_COUNT
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nareva")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--epsilon", type=float, default=3)
    parser.add_argument("--dimension", type=int, default=4_000_000)
    parser.add_argument("--sites", type=int, default=SITE_COUNT)
    parser.add_argument("--rows", type=int, default=ROW_COUNT)
    parser.add_argument("--unit", default="patient")
    parser.add_argument("--auc-margin", type=float, default=0.01)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--baselines", action="store_true")
    arguments = parser.parse_args()
    ROW_COUNT = arguments.rows
    has_failed = False
    for case in arguments.cases:
        random = np.random.default_rng(1)
        directory = arguments.output_directory / f"{case}-{arguments.sites}-{arguments.rows}"
        directory.mkdir(parents=True, exist_ok=True)
        reference_auc = write_federation(globals()[f"generate_{case}"](random), directory, arguments, random)
        for _ in range(arguments.runs):
            result = subprocess.run(
                [
                    arguments.nareva,
                    "simulate",
                    directory / "federation.toml",
                    "--json",
                    "--held-out",
                    directory / "held-out.csv",
                    *(["--baselines"] if arguments.baselines else []),
                ],
                capture_output=True,
                text=True,
                check=True,
            )
            (directory / "result.json").write_text(result.stdout)
            has_failed |= report_result(
                case, reference_auc, arguments.auc_margin, json.loads(result.stdout), result.stderr
            )
    sys.exit(int(has_failed))


def report_result(case, reference_auc, auc_margin, rows, stderr):
    final = [row for row in rows if row["round"] is not None][-1]
    auc, ratio, slope = (
        final["auc"],
        final["predicted_over_observed"],
        final["calibration_slope"] or 0,
    )
    has_failed = not (auc > reference_auc - auc_margin and 0.8 <= slope <= 1.25 and 0.85 <= ratio <= 1.15)
    baselines = {row["model"]: round(row["auc"], 3) for row in rows if row["round"] is None}
    warnings = [line for line in stderr.splitlines() if "incubator" not in line]
    print(
        f"{'FAIL' if has_failed else 'pass'} {case} rounds={final['round']} sklearn={reference_auc:.3f} "
        f"auc={auc:.3f} ratio={ratio:.2f} slope={slope:.2f} {baselines} warnings={warnings}",
        flush=True,
    )
    return has_failed


if __name__ == "__main__":
    main()
